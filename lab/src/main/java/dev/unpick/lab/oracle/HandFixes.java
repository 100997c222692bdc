package dev.unpick.lab.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the actions that may have put a counter right by hand. Pairing belongs to one repair, so it
 * is replayed for the last, and taken from the record for earlier ones.
 */
final class HandFixes {
  private static final int SUMMED_ADDS = 1000;

  private record Amount(int partition, RowRef row, int cell, long added) {
    Amount of(long other) {
      return new Amount(partition, row, cell, other);
    }
  }

  private enum Way {
    SALE,
    OTHER_REQUEST,
    CALL
  }

  private record Debt(Amount amount, Way way) {}

  /** What would make up for all that is taken back, and for that since a total was last added. */
  private static final class Totals {
    int adds;
    long all;
    long recent;
    @Nullable ActionId fixedBy;
  }

  private final World world;
  private final Rulings rulings;
  private final Deployed deployed;

  /** How often the last repair has taken back the opposite of each amount, less what was paired. */
  private final Map<Debt, Integer> owed = new HashMap<>();

  private final Map<Amount, Totals> totalsByCounter = new HashMap<>();

  HandFixes(World world, Rulings rulings, Deployed deployed) {
    this.deployed = deployed;
    this.world = world;
    this.rulings = rulings;
  }

  /** Whether an action is under suspicion. Call it once for each, in its partition's order. */
  boolean isSuspected(Subject subject, boolean cancelled) {
    Subject here = rulings.moves.alone(subject);
    boolean paired = pays(here);
    Revision latest = subject.recorded().latest();
    if (latest == null) {
      return paired;
    }
    if (!rulings.isLast(latest.repair())) {
      return paired || asks(latest);
    }
    boolean undone = rulings.verdicts.about(subject.id()).isUndoneByDecision();
    if (latest.run().isCancelled() && !undone && !deployed.wasRevisedBeforeUpgrade(subject)) {
      amounts(here, here.earlier().current()).forEach(amount -> takeBack(subject, amount));
    }
    return paired || (!cancelled && wasAsked(subject));
  }

  /** Whether it was asked about, and has not since made the same add unasked. */
  private boolean wasAsked(Subject subject) {
    List<Amount> first = amounts(subject, subject.action().run());
    Set<Long> voided = new Fallback(subject, rulings.verdicts).allVoid();
    boolean asked = false;
    for (Revision revision : subject.earlier().revisions()) {
      boolean cleared =
          !voided.contains(revision.repair())
              && Fallback.ran(revision)
              && amounts(subject, revision.run()).stream().anyMatch(first::contains);
      asked = asks(revision) || (asked && !cleared);
    }
    return asked;
  }

  /** A question that nobody has answered ends only through a repair that brings work back. */
  private boolean staysAsked(Subject subject) {
    Revision latest = subject.recorded().latest();
    return latest != null
        && asks(subject.earlier().latest())
        && !rulings.bringsBack(latest.repair());
  }

  /** Whether a run repeats a first run's add, to a counter that is not as that found it. */
  boolean addsToChangedCounter(Subject subject, Run run) {
    Run first = subject.action().run();
    List<Amount> again = amounts(subject, run);
    for (Write write : first.writes()) {
      Cells right = world.rows(subject.partition()).get(write.row());
      for (Amount amount : again) {
        if (amounts(subject, write).contains(amount)
            && (staysAsked(subject)
                || !right.get(amount.cell).equals(write.before().get(amount.cell)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Owes the opposite of an add, and of its counter's totals up to it. */
  private void takeBack(Subject subject, Amount amount) {
    Totals totals = totalsByCounter.computeIfAbsent(amount.of(0), _ -> new Totals());
    var debts = new HashSet<>(List.of(-amount.added));
    if (++totals.adds <= SUMMED_ADDS) {
      totals.all -= amount.added;
      boolean fixed = totals.fixedBy != null && !totals.fixedBy.equals(subject.id());
      totals.recent = (fixed ? 0 : totals.recent) - amount.added;
      totals.fixedBy = null;
      debts.add(totals.all);
      debts.add(totals.recent);
    }
    for (long debt : debts) {
      for (Way way : Way.values()) {
        if (way != Way.SALE || debt == -amount.added) {
          owed.merge(new Debt(amount.of(debt), way), 1, Integer::sum);
        }
      }
    }
  }

  private boolean pays(Subject subject) {
    boolean pays = false;
    for (Amount amount :
        totalsByCounter.isEmpty() ? List.<Amount>of() : amounts(subject, subject.action().run())) {
      Totals totals = totalsByCounter.get(amount.of(0));
      Way way = wayOf(subject.action(), amount);
      if (totals != null && way != null) {
        if (totals.fixedBy == null
            && way != Way.SALE
            && (amount.added == totals.all || amount.added == totals.recent)) {
          totals.fixedBy = subject.id();
        }
        var debt = new Debt(amount, way);
        pays |= owed.containsKey(debt);
        owed.computeIfPresent(debt, (_, count) -> count == 1 ? null : count - 1);
      }
    }
    return pays;
  }

  /** Null if nobody can have meant the add as a fix. */
  private static @Nullable Way wayOf(Action action, Amount amount) {
    boolean sale =
        amount.added < 0
            && action.run().reads().guards().stream()
                .anyMatch(
                    it ->
                        it.floor() > 0 && it.cell() == amount.cell && it.row().equals(amount.row));
    return switch (action.origin()) {
      case Origin.Request request when request.principal().equals(Caller.EFFECTS.principal()) ->
          null;
      case Origin.Request _ -> sale ? Way.SALE : Way.OTHER_REQUEST;
      case Origin.Called _ -> sale ? null : Way.CALL;
      case Origin.Result _ -> null;
    };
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
      if (Cells.has(write.adds(), cell) && !write.dormant()) {
        amounts.add(
            new Amount(subject.partition(), write.row(), cell, write.values().get(cell).count()));
      }
    }
    return amounts;
  }
}
