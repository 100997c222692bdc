package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Snapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An order about a fact stores what its author saw. Unless it joins a plan, that must be what
 * history had then, which the oracle has judged.
 */
final class ShownFacts {
  private final Replicas replicas;
  private final Repairs repairs;

  /** By an order's reason, the repairs that were done when it was first sent. */
  private final Map<String, Set<Long>> doneBefore = new HashMap<>();

  private boolean lost;

  ShownFacts(Replicas replicas, Repairs repairs) {
    this.replicas = replicas;
    this.repairs = repairs;
  }

  void ordered(String reason, @Nullable Long plan) {
    if (plan == null) {
      doneBefore.putIfAbsent(
          reason,
          repairs.views().stream()
              .filter(it -> it.doneMicros() != 0)
              .map(RepairView::id)
              .collect(Collectors.toSet()));
    }
  }

  /** What was shown may be in a lost history. */
  void wentBack() {
    lost = true;
  }

  boolean allow(String reason, long repair, Ruling.Verdict verdict) {
    Snapshot saw = verdict.saw();
    Set<Long> done = doneBefore.get(reason);
    if (saw == null || done == null || lost) {
      return true;
    }
    ActionId id = verdict.action();
    Revised fact =
        Objects.requireNonNull(
            Replicas.history(replicas.stores().get(id.partition() - 1)).get(id.position()));
    Reads seen = saw.over(fact.action().run().reads().uncited());
    boolean allowed = shows(Revised.never(fact.action()).standing(), saw, seen);
    for (Revision each :
        fact.revisions().stream().takeWhile(it -> it.repair() != repair).toList()) {
      allowed = shows(each, saw, seen) || (allowed && !done.contains(each.repair()));
    }
    return allowed;
  }

  /**
   * Whether history asked about an action's cited reads when an order was sent, as far as known.
   */
  boolean mayHaveAsked(String reason, long repair, ActionId id) {
    Set<Long> done = doneBefore.get(reason);
    if (done == null || lost) {
      return true;
    }
    Revised action = Replicas.history(replicas.stores().get(id.partition() - 1)).get(id.position());
    if (action == null) {
      return true; // It has expired.
    }
    boolean asked = false;
    for (Revision each :
        action.revisions().stream().takeWhile(it -> it.repair() != repair).toList()) {
      asked = asksAboutCitations(each) || (asked && !done.contains(each.repair()));
    }
    return asked;
  }

  private static boolean asksAboutCitations(Revision revision) {
    Doubt doubt = revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.CITED_READ_CHANGED;
  }

  /** One that is undone shows no values. */
  private static boolean shows(Revision revision, Snapshot saw, Reads seen) {
    Reads right = revision.run().reads().uncited();
    return revision.run().isCancelled()
        || (saw.offered().equals(revision.offered())
            && right.rows().stream()
                .allMatch(it -> agree(it.mask(), it.values(), cell -> seen.cell(it.row(), cell)))
            && right.remotes().stream()
                .allMatch(
                    it ->
                        agree(
                            it.mask(),
                            it.values(),
                            cell -> seen.lookedUp(it.partition(), it.row(), cell))));
  }

  private static boolean agree(long mask, Cells right, IntFunction<@Nullable Value> seen) {
    return IntStream.range(0, Long.SIZE)
        .filter(cell -> Cells.has(mask, cell))
        .allMatch(cell -> right.get(cell).equals(seen.apply(cell)));
  }
}
