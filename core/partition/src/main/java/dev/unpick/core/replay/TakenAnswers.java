package dev.unpick.core.replay;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks about a posting whose replay gives another answer than its sender's result handler took.
 * That handler's action has the answer as its input, so no replay reaches it.
 */
final class TakenAnswers {
  private TakenAnswers() {}

  static @Nullable Doubt question(ReplayContext replayContext, Run run) {
    Action action = replayContext.action;
    if (!(action.origin() instanceof Origin.Request request)
        || request.sender() == null
        || !run.isDone()) {
      return null;
    }
    // Whoever was asked about another answer may have given the result's action that one.
    Doubt lastAsked = null;
    Run lastShown = action.run();
    for (Revision revision : replayContext.stored.revisions()) {
      Doubt doubt = revision.doubt();
      if (doubt != null && doubt.cause() == Doubt.Cause.ANSWER_CHANGED) {
        lastAsked = doubt;
        lastShown = revision.run();
      }
    }
    if (lastAsked == null && run.answer().equals(lastShown.answer())) {
      return null;
    }
    ActionId sender = request.sender();
    List<Endpoint<?>> takers = takers(replayContext.setting, action, sender);
    String right = taken(run, takers);
    boolean isAsShown = right.equals(taken(lastShown, takers));
    if (takers.isEmpty() || (lastAsked == null && isAsShown)) {
      return null;
    }
    String detail =
        ("It now answers %.500s, and first answered %.500s. If %s took this posting's answer for"
                + " %s, amend that action to have the new one. Then keep it")
            .formatted(right, taken(action.run(), takers), takers.getFirst(), sender);
    // Each change of the answer is a new question, which no earlier keep covers.
    long before = lastAsked == null ? action.position().hash() : lastAsked.seen();
    long seen = isAsShown ? before : Hashes.of(before, right);
    return new Doubt(Doubt.Cause.ANSWER_CHANGED, "", detail, seen, replayContext.ruled.keeps(seen));
  }

  /** The result handlers of the sender's kinds that lead to a posting's handler. */
  private static List<Endpoint<?>> takers(Setting setting, Action posting, ActionId sender) {
    Catalog loaded = setting.catalog();
    Catalog release =
        Objects.requireNonNullElse(
            loaded.copyOf(setting.code().releases().from(posting.position().clock()).getFirst()),
            loaded);
    String service = loaded.ofPartition(setting.partition()).name();
    return release.ofPartition(sender.partition()).service().effects().stream()
        .filter(
            kind ->
                kind.route() instanceof EffectKind.Inside<?>(var endpoint)
                    && endpoint.service().equals(service)
                    && endpoint.name().equals(posting.handler()))
        .<Endpoint<?>>flatMap(kind -> kind.resultHandler().stream())
        .toList();
  }

  /** The members of a run's answer that those handlers take. */
  private static String taken(Run run, List<Endpoint<?>> takers) {
    List<String> members =
        takers.stream()
            .flatMap(
                taker ->
                    Arrays.stream(taker.input().getRecordComponents())
                        .map(RecordComponent::getName)
                        .filter(
                            name -> !name.equals(taker.keyField()) && !name.equals("reference")))
            .toList();
    return !run.answer().isEmpty() && Json.treeOrText(run.answer()) instanceof ObjectNode answer
        ? Json.canonical(Json.write(answer.retain(members)))
        : "{}";
  }
}
