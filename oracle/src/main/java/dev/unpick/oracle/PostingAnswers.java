package dev.unpick.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/** A posting must be asked about if its sender's result handler has taken what is now wrong. */
record PostingAnswers(Deployed deployed, Subject subject, Orders.Standing orders) {
  Judgement weigh(Judgement right) {
    List<String> members = membersTaken();
    if (members.isEmpty() || !right.run().isDone()) {
      return right;
    }
    Predicate<Run> isSame =
        run -> members.stream().allMatch(it -> member(run, it).equals(member(right.run(), it)));
    // The sender may have been given any answer that a person was asked about.
    boolean mayHaveAnother = !isSame.test(subject.action().run());
    var questions = new HashSet<Long>();
    var outdated = new HashSet<Long>();
    for (Revision shown : subject.recorded().revisions()) {
      Doubt doubt = shown.doubt();
      if (doubt != null && doubt.cause() == Cause.ANSWER_CHANGED) {
        questions.add(doubt.seen());
        if (!isSame.test(shown.run())) {
          mayHaveAnother = true;
          outdated.addAll(questions);
        }
      }
    }
    questions.removeAll(outdated);
    return mayHaveAnother
        ? right.asking(Cause.ANSWER_CHANGED, questions.stream().anyMatch(orders::keeps))
        : right;
  }

  private List<String> membersTaken() {
    if (!(subject.action().origin() instanceof Origin.Request request)
        || request.sender() == null
        || subject.recorded().revisions().isEmpty()) {
      return List.of();
    }
    var members = new ArrayList<String>();
    for (EffectKind<?> kind : deployed.kindsOf(request.sender().partition(), subject)) {
      if (kind.route() instanceof EffectKind.Inside<?>(var into)
          && into.service().equals(deployed.serviceOf(subject))
          && into.name().equals(subject.action().handler())
          && kind.resultHandler().isPresent()) {
        Endpoint<?> taker = kind.resultHandler().get();
        for (RecordComponent member : taker.input().getRecordComponents()) {
          if (!List.of(taker.keyField(), "reference").contains(member.getName())) {
            members.add(member.getName());
          }
        }
      }
    }
    return members;
  }

  private static JsonNode member(Run run, String name) {
    return Json.treeOrText(run.answer().isEmpty() ? "{}" : run.answer()).path(name);
  }
}
