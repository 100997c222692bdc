package dev.unpick.core.coordinator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.control.Inquiry;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Paging;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One round of following a cascade: it collects the questions of one group that a plan raises, now
 * that the plan has caught up with its rulings. It is not stored, so a new leader asks afresh.
 */
final class Cascade {
  private static final long RESEND_MICROS = 100_000;

  private static final int MOST_PER_ROUND = 25_000;

  /**
   * What the undo did not cause, and nobody was shown.
   *
   * @param lastClock the actions after it ran after the order's questions were read
   * @param spared those that were open already
   * @param recast the input with which a database's transactions are replaced, or null to undo
   */
  record Bounds(long lastClock, List<String> spared, @Nullable ObjectNode recast) {}

  private final long lastClock;
  private final Set<String> spared;
  private final @Nullable ObjectNode recast;
  private final long room;
  private final Outputs post;
  private final long epoch;
  private final int round;
  private final Query.Selection selection;

  /** By partition, the question that it has yet to answer. */
  private final Map<Integer, Inquiry> unanswered = new TreeMap<>();

  /** By id, the changes to its input. They are empty for an undo. */
  private final Map<String, String> found = new LinkedHashMap<>();

  private long askedAt;

  Cascade(Repair plan, String group, Catalog catalog, Outputs post) {
    this.post = post;
    Bounds bounds = plan.cascading.bounds();
    lastClock = bounds.lastClock;
    recast = bounds.recast;
    spared = new HashSet<>(bounds.spared);
    room = Math.clamp(Orders.MAX_RULINGS - plan.verdicts(), 0, MOST_PER_ROUND);
    epoch = plan.epoch();
    round = plan.rulings.size();
    selection = new Query.Selection(new Query.Repair(plan.id, true), group, null, null, null);
    String service = GroupKey.parse(group).service();
    for (int partition = 1; partition <= catalog.partitionCount(); partition++) {
      if (catalog.ofPartition(partition).name().equals(service)) {
        unanswered.put(partition, inquiry(null));
      }
    }
  }

  /** Whether the plan is still the draft that this round is about. */
  boolean isAbout(Repair plan) {
    return plan.attempt != null && plan.epoch() == epoch && plan.rulings.size() == round;
  }

  /** Returns whether every partition has answered. */
  boolean advance(long now) {
    if (Math.abs(now - askedAt) >= RESEND_MICROS) {
      askedAt = now;
      unanswered.forEach(this::send);
    }
    return unanswered.isEmpty();
  }

  void take(int partition, Inquiry reply) {
    Inquiry asked = unanswered.get(partition);
    Query.Opens answer = reply.answer();
    if (asked == null || answer == null || !asked.answered(answer).equals(reply)) {
      return;
    }
    answer.items().stream()
        .filter(open -> open.clock() <= lastClock && !spared.contains(open.id()))
        .forEach(
            open -> {
              List<String> ids = recast == null ? open.undoneTogether() : List.of(open.id());
              // A call that only this draft makes can take no order.
              if (ids.stream().allMatch(id -> ActionId.parse(id).position().isLive())
                  && found.size() + ids.size() <= room) {
                ids.forEach(id -> found.put(id, Objects.requireNonNullElse(open.changes(), "")));
              }
            });
    if (answer.next() == null || found.size() >= room) {
      unanswered.remove(partition);
    } else {
      Inquiry next = inquiry(answer.next());
      unanswered.put(partition, next);
      send(partition, next);
    }
  }

  /** A verdict on each that was found, as far as the plan has room. */
  List<Ruling.Verdict> verdicts() {
    return found.entrySet().stream()
        .map(
            it ->
                new Ruling.Verdict(
                    ActionId.parse(it.getKey()),
                    recast == null ? Ruling.Choice.UNDO : Ruling.Choice.EDIT,
                    it.getValue(),
                    0))
        .toList();
  }

  private Inquiry inquiry(@Nullable String cursor) {
    var question = new Query.ListOpen(selection, new Paging(cursor, Paging.MAX_LIMIT), recast);
    return new Inquiry(epoch, round, question, null);
  }

  private void send(int partition, Inquiry inquiry) {
    post.send(partition, new Frame.Inquiry(Inquiry.CODEC.encode(inquiry)));
  }
}
