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
    // Whoever has seen to another answer may have given the result's action that one.
    boolean wasSeenTo =
        replayContext.stored.revisions().stream()
            .map(Revision::doubt)
            .anyMatch(it -> it != null && it.cause() == Doubt.Cause.ANSWER_CHANGED && it.kept());
    if (!wasSeenTo && run.answer().equals(action.run().answer())) {
      return null;
    }
    ActionId sender = request.sender();
    List<Endpoint<?>> takers = takers(replayContext.setting, action, sender);
    String right = taken(run, takers);
    if (takers.isEmpty() || (!wasSeenTo && right.equals(taken(action.run(), takers)))) {
      return null;
    }
    String detail =
        ("It now answers %.500s. If %s took its answer for %s, amend that action to have this one."
                + " Then keep it")
            .formatted(right, takers.getFirst(), sender);
    long seen = Hashes.of(action.position().hash(), right);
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
