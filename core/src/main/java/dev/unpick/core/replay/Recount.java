package dev.unpick.core.replay;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.Fix;
import dev.unpick.core.history.Heading;
import dev.unpick.core.history.Schema;
import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a draft makes of an action's first changes to counters, as far as fixes by hand of any
 * amount go.
 *
 * @param fates of its adds
 * @param made the adds that it makes now
 * @param debts what would make up for the parts that are newly taken back, by hand
 * @param answered where it stood for later adds, and has itself made up for all that came before
 */
public record Recount(
    Map<Add, Fate> fates, List<Add> made, List<Add> debts, List<Heading> answered) {
  /** What has become of an add. */
  public enum Fate {
    STANDS,
    CANCELLED,
    /** Its author cited the counter, so a person is asked about it anyway. */
    CITED,
    /** It has another amount, or its action is in another doubt. */
    CHANGED
  }

  /** The draft is null if the action stands as published. */
  static Recount of(Revised stored, @Nullable Revision draft, Schema schema) {
    Revision now = Objects.requireNonNullElse(draft, stored.standing());
    Map<Add, Fate> fates = fates(stored.action(), now);
    var recount =
        new Recount(fates, Add.withInserts(now.run()), new ArrayList<>(0), new ArrayList<>(0));
    if (draft != null) {
      recount.book(stored, draft, schema);
    }
    return recount;
  }

  public static Map<Add, Fate> fates(Action action, Revision now) {
    var fates = new LinkedHashMap<Add, Fate>(0);
    var again = new HashSet<>(Add.withInserts(now.run()));
    for (Add add : Add.of(action.run())) {
      fates.put(
          add,
          now.run().isCancelled()
              ? Fate.CANCELLED
              : now.isExecuted() && again.contains(add)
                  ? Fate.STANDS
                  : !now.isExecuted() && cites(action, add) ? Fate.CITED : Fate.CHANGED);
    }
    return fates;
  }

  private static boolean cites(Action action, Add add) {
    return action.run().reads().citations().stream()
        .anyMatch(
            read ->
                read.partition() == action.position().partition()
                    && read.row().equals(add.row())
                    && Cells.has(read.mask(), add.cell()));
  }

  /** Whether history has taken back some of what an action did to a counter, against a heading. */
  public static boolean isOwed(Revised published, Heading heading) {
    Write first = published.action().run().write(heading.row());
    int cell = heading.cell();
    if (first == null || first.isWholeRow() || !first.touches(cell)) {
      return false;
    }
    long against = heading.up() ? -1 : 1;
    long had = against * changeOf(first, cell);
    return had > 0
        && (published.current().isCancelled()
            || (!first.sets(cell)
                && against * Add.amountOf(published.current().write(heading.row()), cell) < had));
  }

  private static long changeOf(Write first, int cell) {
    Value found = first.before().get(cell);
    return first.applyTo(cell, found).count() - found.count();
  }

  /** Whether a run adds to a counter or sets one. */
  static boolean counts(Run run, Schema schema) {
    for (Write write : run.writes()) {
      if (counters(write, schema) != 0) {
        return true;
      }
    }
    return false;
  }

  private static long counters(Write write, Schema schema) {
    return write.isWholeRow() && !write.values().exists()
        ? 0
        : (write.setMask() | write.addMask()) & schema.counters(write.row().table());
  }

  /**
   * The changes to adds that only a request of the very same amount is suspected of having made: a
   * replay's larger amount, since any other looks like the next sale, and a change to an amount
   * that an earlier repair gave, since most of the later adds never saw that.
   */
  static List<Fix> adjustments(Revised stored, @Nullable Revision draft) {
    Run published = stored.current();
    boolean returns = published.isCancelled() && !stored.revisions().isEmpty();
    if (draft == null || returns) {
      return List.of();
    }
    if (isDecided(stored, draft)) {
      return decidedAway(stored, draft);
    }
    if (draft.run().isCancelled()) {
      return List.of();
    }
    var counters = new LinkedHashSet<Add>(0);
    for (Run run : List.of(published, draft.run())) {
      Add.withInserts(run).forEach(add -> counters.add(new Add(add.row(), add.cell(), 0)));
    }
    var fixes = new ArrayList<Fix>(0);
    for (Add counter : counters) {
      long had = Add.amountOf(published.write(counter.row()), counter.cell());
      long by = Add.amountOf(draft.run().write(counter.row()), counter.cell()) - had;
      if (by != 0
          && ((had == 0 && !addsElsewhere(published, counter))
              || had != Add.amountOf(stored.action().run().write(counter.row()), counter.cell())
              || (Long.signum(by) == Long.signum(had) && !isAmended(stored, draft)))) {
        fixes.add(new Fix(new Add(counter.row(), counter.cell(), by), Fix.Way.REQUEST));
      }
    }
    return fixes;
  }

  /** A decider has seen what the action did, but not who has made up for it since. */
  private static List<Fix> decidedAway(Revised stored, Revision draft) {
    Revision published = stored.standing();
    boolean takenBack = draft.run().isCancelled() && !draft.verdicts().sum().isCancelledKnowingly();
    if (takenBack || !published.awaitsDecision() || Suspicion.isAskedIn(published)) {
      return List.of();
    }
    var fixes = new ArrayList<Fix>(0);
    for (Add had : Add.withInserts(published.run())) {
      long by = Add.amountOf(draft.run().write(had.row()), had.cell()) - had.amount();
      if (by != 0) {
        fixes.add(new Fix(new Add(had.row(), had.cell(), by), Fix.Way.REQUEST));
      }
    }
    return fixes;
  }

  /** An add that only goes to another row was not missing. */
  private static boolean addsElsewhere(Run run, Add counter) {
    return Add.withInserts(run).stream()
        .anyMatch(
            add ->
                add.amount() != 0
                    && add.row().table() == counter.row().table()
                    && add.cell() == counter.cell());
  }

  private static boolean isAmended(Revised stored, Revision draft) {
    return !draft.verdicts().equals(stored.verdicts());
  }

  /** Whoever decides about an action has seen what it did. */
  private static boolean isDecided(Revised stored, Revision draft) {
    return draft.verdicts().sum().isCancelledKnowingly()
        || (stored.standing().awaitsDecision() && isAmended(stored, draft));
  }

  private void book(Revised stored, Revision draft, Schema schema) {
    Revision published = stored.standing();
    boolean amended = isAmended(stored, draft);
    boolean knowingly = isDecided(stored, draft);
    Doubt doubt = published.awaitsDecision() ? published.doubt() : null;
    Debt open = doubt == null ? null : doubt.debt();
    for (Write first : stored.action().run().writes()) {
      Write was = published.run().write(first.row());
      if (was == null) {
        continue;
      }
      for (long rest = counters(first, schema); rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        long found = first.before().get(cell).count();
        var add = new Add(first.row(), cell, changeOf(first, cell));
        int sign = Long.signum(add.amount());
        long fix = knowingly ? 0 : fixFor(first, was, draft, cell, amended);
        if (fix != 0) {
          debts.add(new Add(first.row(), cell, fix));
        }
        // Its question stood for the later adds too, so the next of them is asked about.
        if (open != null
            && !open.exact()
            && open.row().equals(first.row())
            && open.cell() == cell
            && Add.amountOf(was, cell) == add.amount()
            && (fates.get(add) == Fate.CANCELLED || fates.get(add) == Fate.CHANGED)) {
          Value right = Objects.requireNonNull(published.run().reads().cell(first.row(), cell));
          long left = sign * (knowingly ? right.count() - found - add.amount() : add.amount());
          if (left > 0) {
            debts.add(new Add(first.row(), cell, sign * left));
          } else {
            answered.add(Heading.of(add));
          }
        }
      }
    }
  }

  /**
   * The add that would have done by hand what a draft does to a write. A larger amount counts only
   * if a person has amended it: after a replay's, the next sale would look like that add.
   */
  private static long fixFor(
      Write first, Write published, Revision draft, int cell, boolean amended) {
    Write now = draft.run().write(first.row());
    long amount = first.values().get(cell).count();
    int sign = Long.signum(amount);
    if (!first.sets(cell)) {
      long had = sign * Math.min(sign * amount, sign * Add.amountOf(published, cell));
      long fix = Add.amountOf(now, cell) - had;
      return (sign * had > 0 && sign * fix < 0)
              || (amended && Add.amountOf(published, cell) == amount)
          ? fix
          : 0;
    }
    if (draft.run().isCancelled()) {
      return -changeOf(first, cell);
    }
    if (!gives(published, cell, first)
        || published.values().get(cell).count() != amount
        || now == null
        || !gives(now, cell, first)) {
      return 0;
    }
    long fix = now.values().get(cell).count() - amount;
    return amended || sign * fix < 0 ? fix : 0;
  }

  /** An add can stand in for an insert, if its row is there by now. */
  private static boolean gives(Write write, int cell, Write first) {
    return (first.isWholeRow() ? write.touches(cell) : write.sets(cell))
        && !write.dormant()
        && (!write.isWholeRow() || write.values().exists());
  }
}
