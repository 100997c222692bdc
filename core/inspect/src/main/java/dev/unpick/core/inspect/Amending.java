package dev.unpick.core.inspect;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Has the partitions check an order's amendments, and gives the verdicts to the coordinator. */
final class Amending {
  /** All verdicts of an order go into one entry of the coordinator's log. */
  private static final int MOST_INPUT_CHARS = 4 * 1024 * 1024;

  private Amending() {}

  static RepairView carryOut(Partitions partitions, Control.Author author, AmendmentOrder order) {
    if (order.amendments().size() > AmendmentOrder.MAX_PER_ORDER) {
      throw new Refusal(
          Problem.TOO_LARGE,
          "One order takes "
              + AmendmentOrder.MAX_PER_ORDER
              + " amendments. Send the rest to the same plan");
    }
    var named = new HashSet<ActionId>();
    var unchecked = new TreeMap<Integer, List<Amendment>>();
    for (Amendment amendment : order.amendments()) {
      if (amendment == null) {
        throw new IllegalArgumentException("An amendment is null");
      }
      if (!named.add(amendment.action())) {
        throw new IllegalArgumentException(
            "Action "
                + amendment.action()
                + " is amended twice. Give all its changes in one amendment");
      }
      unchecked
          .computeIfAbsent(partitions.holding(amendment.action()), _ -> new ArrayList<>())
          .add(amendment);
    }
    List<Ruling.Verdict> verdicts = List.of();
    Reply.Refused refusal = null;
    try {
      UnmarkedCalls.check(partitions, order.amendments().stream().map(Amendment::action).toList());
      verdicts = check(partitions, order.plan(), unchecked);
    } catch (Refusal e) {
      if (e.problem().retryable() || author.idempotencyKey().isEmpty()) {
        throw e;
      }
      refusal = e.refusal();
    }
    var command =
        new Control.Amend(
            author,
            order.plan(),
            verdicts,
            Boolean.TRUE.equals(order.more()),
            new Control.Amend.Sent(Hashes.of(0, Json.write(order)), refusal));
    return partitions.ask(Catalog.COORDINATOR, command, Reply.Repairs.class).repairs().getFirst();
  }

  /**
   * The order of the verdicts does not depend on how many each query gets through, so a retry is
   * known again.
   */
  private static List<Ruling.Verdict> check(
      Partitions partitions, @Nullable Long plan, Map<Integer, List<Amendment>> unchecked) {
    Query.Repair drafts = plan == null ? Query.Repair.LATEST : new Query.Repair(plan, true);
    var verdicts = new ArrayList<Ruling.Verdict>();
    var parts = new LinkedHashSet<Ruling.Verdict>();
    long chars = 0;
    while (!unchecked.isEmpty()) {
      List<Integer> asked = List.copyOf(unchecked.keySet());
      List<Query.Checked> answers =
          partitions.askEach(
              asked,
              partition -> {
                List<Amendment> own = Objects.requireNonNull(unchecked.get(partition));
                return new Query.CheckAmendments(
                    drafts, List.copyOf(own.subList(0, Math.min(own.size(), Query.MAX_IDS))));
              },
              Query.Checked.class);
      for (int index = 0; index < asked.size(); index++) {
        List<Ruling.Verdict> checked = answers.get(index).verdicts();
        unchecked.computeIfPresent(
            asked.get(index),
            (_, own) ->
                checked.size() == own.size() ? null : own.subList(checked.size(), own.size()));
        verdicts.addAll(checked);
        parts.addAll(answers.get(index).parts());
        chars += checked.stream().mapToLong(Ruling.Verdict::chars).sum();
      }
      if (chars > MOST_INPUT_CHARS) {
        throw new Refusal(
            Problem.TOO_LARGE,
            "The new inputs of one order may have "
                + MOST_INPUT_CHARS
                + " characters. Send fewer at once");
      }
    }
    verdicts.forEach(parts::remove);
    verdicts.addAll(parts);
    verdicts.sort(Comparator.comparingInt(verdict -> verdict.action().partition()));
    return verdicts;
  }
}
