package dev.unpick.lab.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which actions must be asked about, since they may have put a counter right by hand. Pairing
 * belongs to one repair, so it is replayed for the last, and taken from the record for earlier
 * ones.
 */
final class HandFixes {
  private final World world;
  private final Rulings rulings;
  private final Debts debts;

  /** The revised actions, as far as a question may rest on them. */
  private final Map<ActionId, Cause> causes = new HashMap<>();

  /**
   * @param shrunk the counters to which it adds less than it first did
   * @param owed the directions in which repairs have moved counters through it
   * @param fresh no repair before the last has touched it
   * @param broughtBack by the last repair
   */
  private record Cause(
      boolean cancelled,
      boolean isNewCall,
      Set<Amount> shrunk,
      Set<Amount> owed,
      boolean fresh,
      boolean broughtBack) {}

  HandFixes(World world, Rulings rulings, Deployed deployed) {
    this.world = world;
    this.rulings = rulings;
    debts = new Debts(rulings, deployed);
  }

  /**
   * Whether an action with a run is asked about, or is noted if that is cancelled. Call it once for
   * each, in its partition's order.
   */
  boolean isSuspected(Subject subject, Run run) {
    Subject here = rulings.moves.alone(subject);
    boolean suspected = isSuspected(subject, run, debts.pair(here));
    debts.noteSets(here);
    Revision latest = here.recorded().latest();
    if (latest != null) {
      boolean cancelled = latest.run().isCancelled();
      boolean isNew = rulings.isLast(latest.repair());
      causes.put(
          here.id(),
          new Cause(
              cancelled,
              here.action().run().isCancelled(),
              cancelled ? Set.of() : Debts.shrunk(here),
              directionsOwed(here),
              isNew && here.recorded().revisions().size() == 1,
              isNew
                  && !cancelled
                  && here.earlier().current().isCancelled()
                  && rulings.bringsBack(latest.repair())));
    }
    return suspected;
  }

  private boolean isSuspected(Subject subject, Run run, @Nullable Debt paired) {
    Revision latest = subject.recorded().latest();
    if (latest == null && paired == null) {
      return false;
    }
    boolean isNew = latest != null && rulings.isLast(latest.repair());
    if (run.isCancelled()) {
      return paired != null || (!isNew && asks(latest));
    }
    var repeated = new ArrayList<>(Amount.addedBy(subject, subject.action().run()));
    repeated.retainAll(new HashSet<>(Amount.broughtBy(subject, run)));
    if (repeated.isEmpty()) {
      return false;
    }
    if (paired != null
        && !(paired.exact() && hasGrown(subject, run, paired))
        && (hasMoved(subject, repeated) || hasSeen(subject, paired))) {
      return true;
    }
    if (latest == null || (!isNew && !asks(latest))) {
      return false;
    }
    List<Revision> hanging = hanging(subject);
    // A question that nobody has answered ends only through a repair that brings work back.
    boolean stays =
        isNew
            ? asks(subject.earlier().latest()) && !rulings.bringsBack(latest.repair())
            : hanging.stream().noneMatch(each -> isBack(subject, debtIn(each), repeated));
    return stays || hanging.stream().anyMatch(each -> isOwed(subject, debtIn(each), repeated));
  }

  private static boolean hasGrown(Subject subject, Run run, Debt debt) {
    return Amount.addedBy(subject, subject.action().run()).stream()
        .filter(first -> first.isOn(debt))
        .anyMatch(
            first ->
                Long.signum(Debts.addedTo(subject, first, run) - first.added())
                    == Long.signum(first.added()));
  }

  /** The questions since it last made the same add unasked. */
  private List<Revision> hanging(Subject subject) {
    Revised past = subject.recorded();
    past = rulings.isLast(past.revisions().getLast().repair()) ? subject.earlier() : past;
    List<Amount> first = Amount.addedBy(subject, subject.action().run());
    Set<Long> voided = new Fallback(subject, rulings).allVoid();
    var hanging = new ArrayList<Revision>();
    for (Revision revision : past.revisions()) {
      if (asks(revision)) {
        hanging.add(revision);
      } else if (!voided.contains(revision.repair())
          && Fallback.ran(revision)
          && Amount.broughtBy(subject, revision.run()).stream().anyMatch(first::contains)) {
        hanging.clear();
      }
    }
    return hanging;
  }

  /** The record does not say when a key was published, so it decides about recent work. */
  private boolean hasSeen(Subject subject, Debt debt) {
    Cause cause = causeOf(subject, debt);
    return cause != null
        && (cause.fresh || !debt.exact())
        && reaches(subject, debt)
        && (rulings.isBeforeLastOrder(subject.action()) || asks(subject.recorded().latest()));
  }

  private boolean isBack(Subject subject, @Nullable Debt debt, List<Amount> repeated) {
    Cause cause = debt == null ? null : causeOf(subject, debt);
    return debt != null
        && cause != null
        && cause.broughtBack
        && repeated.stream().anyMatch(add -> add.isOn(debt))
        && debts.isNeverSetSince(
            new Amount(subject.partition(), debt.row(), debt.cell(), 0), debt.at());
  }

  private boolean isOwed(Subject subject, @Nullable Debt debt, List<Amount> repeated) {
    for (Amount add : repeated) {
      if (debt != null && add.isOn(debt)) {
        Cause cause = causeOf(subject, debt);
        long madeUp = gap(subject, add) * Long.signum(add.added());
        return (madeUp >= (debt.exact() ? Math.abs(add.added()) : 1) && !isMistaken(subject, debt))
            || ((cause == null || isStillOwed(cause, debt, add)) && reaches(subject, debt));
      }
    }
    return hasMoved(subject, repeated);
  }

  private static boolean isStillOwed(Cause cause, Debt debt, Amount fix) {
    return (cause.cancelled && !(debt.exact() && cause.isNewCall))
        || cause.shrunk.contains(fix.counter())
        || (debt.exact() && cause.owed.contains(fix.direction()));
  }

  /** From its first run to now, or if it is cancelled, from any run that it has had. */
  private static Set<Amount> directionsOwed(Subject subject) {
    Run now = subject.recorded().current();
    List<Run> before =
        now.isCancelled()
            ? subject.recorded().revisions().stream().map(Revision::run).toList()
            : List.of(subject.action().run());
    var directions = new HashSet<Amount>();
    for (Run run : before) {
      for (Run either : List.of(run, now)) {
        for (Amount each : Amount.broughtBy(subject, either)) {
          long by = Debts.addedTo(subject, each, now) - Debts.addedTo(subject, each, run);
          directions.add(each.of(by).direction());
        }
      }
    }
    return directions;
  }

  /** Whether a repair that is taken back raised the question, which then stands for no other. */
  private boolean isMistaken(Subject subject, Debt debt) {
    Revision first =
        hanging(subject).stream()
            .filter(each -> debt.equals(debtIn(each)))
            .findFirst()
            .orElseThrow();
    return new Fallback(subject, rulings).allVoid().contains(first.repair());
  }

  private static @Nullable Debt debtIn(Revision asking) {
    return Objects.requireNonNull(asking.doubt()).debt();
  }

  private @Nullable Cause causeOf(Subject subject, Debt debt) {
    return causes.get(new ActionId(subject.partition(), debt.at()));
  }

  private boolean reaches(Subject subject, Debt debt) {
    return debts.isUnsetSince(
        new Amount(subject.partition(), debt.row(), debt.cell(), 0), debt.at());
  }

  private boolean hasMoved(Subject subject, List<Amount> adds) {
    return adds.stream().anyMatch(add -> gap(subject, add) != 0);
  }

  /** How far a counter is from what the first run found. */
  private long gap(Subject subject, Amount add) {
    return world.rows(subject.partition()).get(add.row()).get(add.cell()).count()
        - add.foundBy(subject.action());
  }

  private static boolean asks(@Nullable Revision revision) {
    Doubt doubt = revision == null ? null : revision.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }
}
