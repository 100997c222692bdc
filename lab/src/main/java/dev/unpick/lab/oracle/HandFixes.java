package dev.unpick.lab.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requests that may have put a counter right by hand. Pairing belongs to one repair, so
 * it is replayed for the last, and taken from the record for earlier ones.
 */
final class HandFixes {
  private record Amount(int partition, RowRef row, int cell, long added) {}

  private final World world;
  private final Rulings rulings;

  /** How often the last repair has taken back the opposite of each amount, less what was paired. */
  private final Map<Amount, Integer> owed = new HashMap<>();

  HandFixes(World world, Rulings rulings) {
    this.world = world;
    this.rulings = rulings;
  }

  /** Whether an action is under suspicion. Call it once for each, in its partition's order. */
  boolean isSuspected(Subject subject) {
    boolean paired = pays(subject);
    Revision latest = subject.recorded().latest();
    if (latest == null) {
      return paired;
    }
    if (!rulings.isLast(latest.repair())) {
      return paired || asks(latest);
    }
    boolean undone =
        new Ruling.Verdict(subject.id(), Ruling.Choice.UNDO, "", 0).equals(latest.verdict());
    if (latest.run().isCancelled() && !undone) {
      for (Amount amount : amounts(subject, subject.earlier().current())) {
        owed.merge(
            new Amount(amount.partition, amount.row, amount.cell, -amount.added), 1, Integer::sum);
      }
    }
    return paired || asks(subject.earlier().latest());
  }

  /**
   * Whether an earlier repair ended the question. It went by the counter of its time, which its
   * revision does not record, so only the check of that repair can judge it.
   */
  boolean wasDroppedEarlier(Subject subject) {
    Revision latest = subject.recorded().latest();
    return latest != null
        && !rulings.isLast(latest.repair())
        && !asks(latest)
        && asks(subject.earlier().latest());
  }

  /** Whether a run repeats a first run's add, to a counter that is not as that found it. */
  boolean addsToChangedCounter(Subject subject, Run run) {
    Run first = subject.action().run();
    List<Amount> again = amounts(subject, run);
    for (Write write : first.writes()) {
      Cells right = world.rows(subject.partition()).get(write.row());
      for (Amount amount : again) {
        if (amounts(subject, write).contains(amount)
            && !right.get(amount.cell).equals(write.before().get(amount.cell))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean pays(Subject subject) {
    boolean pays = false;
    if (!owed.isEmpty()
        && subject.action().origin() instanceof Origin.Request request
        && !request.principal().equals(Caller.EFFECTS.principal())) {
      for (Amount amount : amounts(subject, subject.action().run())) {
        pays |= owed.containsKey(amount);
        owed.computeIfPresent(amount, (_, count) -> count == 1 ? null : count - 1);
      }
    }
    return pays;
  }

  private static boolean asks(@Nullable Revision revision) {
    Doubt doubt = revision == null ? null : revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }

  private static List<Amount> amounts(Subject subject, Run run) {
    return run.writes().stream().flatMap(write -> amounts(subject, write).stream()).toList();
  }

  private static List<Amount> amounts(Subject subject, Write write) {
    var amounts = new ArrayList<Amount>();
    for (int cell = 1; cell < write.values().width(); cell++) {
      if (Cells.has(write.addMask(), cell) && !write.dormant()) {
        amounts.add(
            new Amount(subject.partition(), write.row(), cell, write.values().get(cell).count()));
      }
    }
    return amounts;
  }
}
