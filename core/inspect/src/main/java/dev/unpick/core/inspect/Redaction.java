package dev.unpick.core.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.decision.DecisionCause;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.Diff;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the values of services that somebody may not read out of what they are shown. A handler
 * reads any service, and anything that it makes can hold what it read. Only what it writes to its
 * own service, answers, or gives as the reason of a rejection is meant for its caller.
 */
public final class Redaction {
  private static final String HIDDEN = "(hidden)";
  private static final String THREW =
      "The handler threw. Its message may hold values from outside this token's scope, so only an"
          + " operator sees it, in the action's record";

  /** Unpick's own rejections. The key of a looked-up row can come from another look-up. */
  private static final Pattern NO_SUCH_CELL =
      Pattern.compile("(?s)(([\\w-]+)\\.\\S+ has no (?:row|value in the row)) .*");

  private final Predicate<String> readable;
  private final boolean seesAll;

  public Redaction(Catalog catalog, Predicate<String> readable) {
    this.readable = readable;
    seesAll = catalog.services().stream().allMatch(service -> readable.test(service.name()));
  }

  public Reply.Refused apply(Reply.Refused refusal) {
    if (seesAll || refusal.action() == null) {
      return refusal;
    }
    String detail = refusal.problem() == Problem.REJECTED ? rejection(refusal.detail()) : THREW;
    return new Reply.Refused(refusal.problem(), detail, refusal.action());
  }

  Decision apply(Decision decision) {
    if (seesAll) {
      return decision;
    }
    Diff undoing = decision.undoing();
    return new Decision(
        decision.id(),
        decision.group(),
        decision.repair(),
        decision.action(),
        detail(decision),
        changes(decision.reads()),
        decision.inputChanges(),
        decision.input(),
        undoing == null
            ? null
            : new Diff(
                undoing.input(),
                changes(undoing.cells()),
                undoing.calls().stream().map(Redaction::hide).toList(),
                undoing.outside().stream().map(Redaction::hide).toList(),
                undoing.cut()),
        null,
        decision.options(),
        decision.seen());
  }

  private String detail(Decision decision) {
    GroupKey group = GroupKey.parse(decision.group());
    return group.cause() == DecisionCause.NOW_REJECTED
        ? rejection(decision.detail())
        : group.question();
  }

  private String rejection(String reason) {
    Matcher own = NO_SUCH_CELL.matcher(reason);
    return own.matches() && !readable.test(own.group(2)) ? own.group(1) + " " + HIDDEN : reason;
  }

  private List<Change> changes(List<Change> changes) {
    return changes.stream()
        .map(
            change ->
                readable.test(change.table().substring(0, change.table().indexOf('.')))
                    ? change
                    : new Change(change.table(), HIDDEN, change.field(), hidden(), hidden(), false))
        .toList();
  }

  private static Diff.Message hide(Diff.Message message) {
    return new Diff.Message(
        message.name(), HIDDEN, hideIfSent(message.before()), hideIfSent(message.after()));
  }

  private static @Nullable JsonNode hideIfSent(@Nullable JsonNode payload) {
    return payload == null ? null : hidden();
  }

  private static JsonNode hidden() {
    return Json.MAPPER.createObjectNode().put("hidden", true);
  }
}
