package dev.unpick.lab.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Debt;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the last repair has taken back from counters, and the later adds that it is paired with. */
final class Debts {
  private static final int SUMMED_ADDS = 1000;
  private static final int SUMMED_DEBTS = 100;

  private enum Way {
    SALE,
    OTHER_REQUEST,
    CALL
  }

  private record Claim(Amount amount, Way way) {}

  private record Owed(int times, Position last) {}

  /** What would make up for all that is taken back, and for that since a total was last added. */
  private static final class Totals {
    int adds;
    long all;
    long recent;
    @Nullable ActionId fixedBy;
  }

  /** What is owed in one direction of a counter, whatever the amounts. */
  private static final class Balance {
    long open;
    int debts;
    Position last = Position.START;
    boolean noted;
    boolean asked;

    /** An undone suspect had stood for the later debts of earlier repairs too. */
    boolean seeking;
  }

  private final Rulings rulings;
  private final Deployed deployed;
  private final Map<Claim, Owed> owed = new HashMap<>();
  private final Map<Amount, Totals> totalsByCounter = new HashMap<>();
  private final Map<Amount, Balance> balances = new HashMap<>();

  /** Where a first run last set each counter that a revised action has written. */
  private final Map<Amount, Position> sets = new HashMap<>();

  /** The same for replays, past which a repair does not look. */
  private final Map<Amount, Position> replayedSets = new HashMap<>();

  Debts(Rulings rulings, Deployed deployed) {
    this.rulings = rulings;
    this.deployed = deployed;
  }

  /** The debt that an action is paired with. Call it once for each, in its partition's order. */
  @Nullable Debt pair(Subject subject) {
    Revision latest = subject.recorded().latest();
    if (latest == null && sets.isEmpty()) {
      return null;
    }
    boolean isNew = latest != null && rulings.isLast(latest.repair());
    Revision before = (isNew ? subject.earlier() : subject.recorded()).standing();
    Debt exact = null;
    Debt other = null;
    for (Amount amount :
        isMeant(subject.action())
            ? Amount.addedBy(subject, subject.action().run())
            : List.<Amount>of()) {
      Run now = subject.recorded().current();
      boolean counted =
          !before.run().isCancelled()
              && (now.isCancelled() || addedTo(subject, amount, now) == amount.added());
      Debt matched = match(subject, amount, counted);
      Debt suspected = suspect(subject, amount, before, matched != null);
      exact = exact == null ? matched : exact;
      other = other == null ? suspected : other;
    }
    if (isNew && !deployed.wasRevisedBeforeUpgrade(subject)) {
      book(subject, before, subject.recorded().standing());
    }
    if (latest != null) {
      resume(subject, before.run());
    }
    return exact == null ? other : exact;
  }

  /** Call it for each action, once it has been judged. */
  void noteSets(Subject subject) {
    boolean revised = !subject.recorded().revisions().isEmpty();
    Run first = subject.action().run();
    if (revised) {
      for (Run run : List.of(first, subject.earlier().current(), subject.recorded().current())) {
        given(subject, run).forEach(amount -> sets.putIfAbsent(amount.counter(), Position.START));
        changes(subject, run).forEach(amount -> sets.putIfAbsent(amount.counter(), Position.START));
      }
    }
    if (!sets.isEmpty()) {
      noteSets(subject, first, sets);
      subject.recorded().revisions().forEach(each -> noteSets(subject, each.run(), replayedSets));
    }
  }

  private void noteSets(Subject subject, Run run, Map<Amount, Position> noted) {
    for (Write write : run.writes()) {
      for (int cell :
          write.setMask() == 0 ? List.<Integer>of() : deployed.counters(subject, write.row())) {
        var counter = new Amount(subject.partition(), write.row(), cell, 0);
        if (write.sets(cell) && sets.containsKey(counter)) {
          noted.put(counter, subject.id().position());
        }
      }
    }
  }

  /** Whether a change at a position reaches a counter's later readers, whichever runs count. */
  boolean isNeverSetSince(Amount amount, Position position) {
    return isUnsetSince(amount, position)
        && !position.isBefore(replayedSets.getOrDefault(amount.counter(), Position.START));
  }

  /** Whether nobody has set a counter since a position. */
  boolean isUnsetSince(Amount amount, Position position) {
    return !position.isBefore(sets.getOrDefault(amount.counter(), Position.START));
  }

  private void book(Subject subject, Revision before, Revision now) {
    boolean undone = rulings.verdicts.about(subject.id()).isUndoneByDecision();
    if (now.run().isCancelled() && !undone) {
      Amount.broughtBy(subject, before.run()).forEach(amount -> takeBack(subject, amount));
    }
    boolean amended = !before.verdicts().entries().equals(now.verdicts().entries());
    boolean decided = undone || (before.awaitsDecision() && amended);
    // A decision does not show who has made up for its action, unless it is about just that.
    if (decided
        && (undone || !now.run().isCancelled())
        && before.awaitsDecision()
        && Objects.requireNonNull(before.doubt()).cause() != Doubt.Cause.FIXED_BY_HAND) {
      for (Amount had : Amount.broughtBy(subject, before.run())) {
        long by = addedTo(subject, had, now.run()) - had.added();
        if (by != 0) {
          claim(subject, new Claim(had.of(by), Way.OTHER_REQUEST));
        }
      }
    }
    boolean returns = before.run().isCancelled() && subject.recorded().revisions().size() > 1;
    if (!decided && !now.run().isCancelled() && !returns) {
      Stream.of(before, now)
          .flatMap(each -> Amount.broughtBy(subject, each.run()).stream())
          .map(each -> each.of(addedTo(subject, each, before.run())))
          .distinct()
          .forEach(had -> adjust(subject, had, before.run(), now, amended));
    }
    if (!decided) {
      given(subject, subject.action().run())
          .forEach(first -> bookSet(subject, first, before.run(), now.run(), amended));
    }
    Debt standsFor = before.awaitsDecision() ? Objects.requireNonNull(before.doubt()).debt() : null;
    List<Amount> adds = Amount.addedBy(subject, subject.action().run());
    for (Amount first : changes(subject, subject.action().run())) {
      long sign = Long.signum(first.added());
      if (before.run().write(first.row()) == null || sign == 0) {
        continue;
      }
      long had = Math.min(sign * first.added(), sign * addedTo(subject, first, before.run()));
      long lost =
          !adds.contains(first)
              ? (now.run().isCancelled() ? sign * first.added() : 0)
              : had > 0 ? had - sign * addedTo(subject, first, now.run()) : 0;
      if (!decided) {
        owe(subject, first.of(-sign), lost);
        if (amended
            && adds.contains(first)
            && addedTo(subject, first, before.run()) == first.added()) {
          owe(subject, first.direction(), -lost);
        }
      }
      boolean gone = now.run().isCancelled() || isPassedOver(subject, first, now);
      if (standsFor != null
          && !standsFor.exact()
          && first.isOn(standsFor)
          && addedTo(subject, first, before.run()) == first.added()
          && gone) {
        long right =
            Objects.requireNonNull(before.run().reads().cell(first.row(), first.cell())).count();
        long left = right - first.foundBy(subject.action()) - first.added();
        long open = sign * (decided ? left : first.added());
        owe(subject, first.direction(), open);
        Balance balance = balances.computeIfAbsent(first.direction(), _ -> new Balance());
        balance.seeking = balance.debts == 0;
      }
    }
  }

  /** A value that a first run gave to a counter has changed, or its new row has gone. */
  private void bookSet(Subject subject, Amount first, Run before, Run now, boolean amended) {
    Write write = Objects.requireNonNull(subject.action().run().write(first.row()));
    if (write.isWholeRow() && now.isCancelled() && before.write(first.row()) != null) {
      long by = first.foundBy(subject.action()) - first.added();
      owe(subject, first.of(Long.signum(by)), Math.abs(by));
    }
    Function<Run, List<Amount>> values =
        run ->
            Stream.concat(
                    given(subject, run).stream(),
                    write.isWholeRow() ? Amount.addedBy(subject, run).stream() : Stream.empty())
                .toList();
    for (Amount right :
        values.apply(before).contains(first) ? values.apply(now) : List.<Amount>of()) {
      long by = right.added() - first.added();
      if (right.counter().equals(first.counter())
          && (amended || by * Long.signum(first.added()) < 0)) {
        owe(subject, first.of(Long.signum(by)), Math.abs(by));
      }
    }
  }

  /** A top-up, or a fix of an amount that a repair gave, is a request of just the difference. */
  private void adjust(Subject subject, Amount had, Run before, Revision now, boolean amended) {
    long is = addedTo(subject, had, now.run());
    boolean grows = had.added() > 0 ? is > had.added() : had.added() < 0 && is < had.added();
    boolean wasMissing =
        Amount.broughtBy(subject, before).stream()
            .noneMatch(
                it ->
                    it.added() != 0
                        && it.row().table() == had.row().table()
                        && it.cell() == had.cell());
    if (is != had.added()
        && (wasMissing
            || (grows && !amended)
            || had.added() != addedTo(subject, had, subject.action().run()))) {
      claim(subject, new Claim(had.of(is - had.added()), Way.OTHER_REQUEST));
    }
  }

  private void claim(Subject subject, Claim claim) {
    owed.merge(
        claim,
        new Owed(1, subject.id().position()),
        (old, one) -> new Owed(old.times + 1, one.last));
  }

  private void resume(Subject subject, Run published) {
    List<Amount> adds = Amount.addedBy(subject, subject.action().run());
    for (Amount first : changes(subject, subject.action().run())) {
      long sign = Long.signum(first.added());
      Balance balance = balances.get(first.of(-sign));
      if (balance != null
          && balance.seeking
          && (published.isCancelled()
              || (adds.contains(first)
                  && sign * addedTo(subject, first, published) < sign * first.added()))) {
        owe(subject, first.of(-sign), 1);
      }
    }
  }

  /** The values that a run gives to counters, by sets or in new rows. */
  private List<Amount> given(Subject subject, Run run) {
    var given = new ArrayList<Amount>();
    for (Write write : run.writes()) {
      boolean counts = !write.dormant() && (!write.isWholeRow() || write.values().exists());
      for (int cell : counts ? deployed.counters(subject, write.row()) : List.<Integer>of()) {
        if (write.sets(cell)) {
          given.add(
              new Amount(subject.partition(), write.row(), cell, write.values().get(cell).count()));
        }
      }
    }
    return given;
  }

  /** By how much a run has moved counters, by adds or by sets. */
  private List<Amount> changes(Subject subject, Run run) {
    var changes = new ArrayList<>(Amount.addedBy(subject, run));
    for (Write write : run.writes()) {
      for (int cell : deployed.counters(subject, write.row())) {
        if (write.sets(cell) && !write.isWholeRow()) {
          long by = write.values().get(cell).count() - write.before().get(cell).count();
          changes.add(new Amount(subject.partition(), write.row(), cell, by));
        }
      }
    }
    return changes;
  }

  /** The counters to which an action now adds less than it first did, or takes less from. */
  static Set<Amount> shrunk(Subject subject) {
    return Amount.broughtBy(subject, subject.action().run()).stream()
        .filter(
            first ->
                Long.signum(first.added())
                        * (addedTo(subject, first, subject.recorded().current()) - first.added())
                    < 0)
        .map(Amount::counter)
        .collect(Collectors.toUnmodifiableSet());
  }

  static long addedTo(Subject subject, Amount counter, Run run) {
    return Amount.broughtBy(subject, run).stream()
        .filter(each -> each.counter().equals(counter.counter()))
        .mapToLong(Amount::added)
        .sum();
  }

  private void owe(Subject subject, Amount direction, long size) {
    if (size > 0) {
      Balance balance = balances.computeIfAbsent(direction, _ -> new Balance());
      balance.open += size;
      balance.debts++;
      balance.seeking = false;
      balance.last = subject.id().position();
    }
  }

  /** The first add that matches nothing is suspected, and the first such that is cancelled. */
  private @Nullable Debt suspect(Subject subject, Amount amount, Revision before, boolean matched) {
    Balance balance = balances.get(amount.direction());
    if (balance == null || balance.asked || balance.debts == 0 || deployed.isFact(subject)) {
      return null;
    }
    var debt = new Debt(amount.row(), amount.cell(), balance.last, false);
    Revision now = subject.recorded().standing();
    if (now.run().isCancelled()) {
      if (balance.noted
          || matched
          || before.isDormant()
          || rulings.verdicts.about(subject.id()).isUndoneByDecision()) {
        return null;
      }
      balance.noted = true;
      return debt;
    }
    if (isPassedOver(subject, amount, now)) {
      return null;
    }
    if (matched || !Fallback.ran(now)) {
      balance.open -= Math.abs(amount.added());
      if (balance.open <= 0 && balance.debts < SUMMED_DEBTS) {
        balance.open = balance.debts = 0;
      }
      return null;
    }
    balance.asked = isUnsetSince(amount, balance.last);
    balance.open = balance.debts = 0;
    return debt;
  }

  /** Whether an add has another amount now, or its action is in a doubt about something else. */
  private static boolean isPassedOver(Subject subject, Amount add, Revision now) {
    return Fallback.ran(now)
        ? addedTo(subject, add, now.run()) != add.added()
        : !cites(subject, add);
  }

  private static boolean cites(Subject subject, Amount counter) {
    return subject.action().run().reads().citations().stream()
        .anyMatch(
            it ->
                it.partition() == counter.partition()
                    && it.row().equals(counter.row())
                    && Cells.has(it.mask(), counter.cell()));
  }

  /** Owes the opposite of an add, and of its counter's totals up to it. */
  private void takeBack(Subject subject, Amount amount) {
    Totals totals = totalsByCounter.computeIfAbsent(amount.counter(), _ -> new Totals());
    var debts = new HashSet<>(List.of(-amount.added()));
    if (++totals.adds <= SUMMED_ADDS) {
      totals.all -= amount.added();
      boolean fixed = totals.fixedBy != null && !totals.fixedBy.equals(subject.id());
      totals.recent = (fixed ? 0 : totals.recent) - amount.added();
      totals.fixedBy = null;
      debts.add(totals.all);
      debts.add(totals.recent);
    }
    for (long debt : debts) {
      for (Way way : Way.values()) {
        if (way != Way.SALE || debt == -amount.added()) {
          claim(subject, new Claim(amount.of(debt), way));
        }
      }
    }
  }

  /** An action that no longer counted leaves the debt to the next. */
  private @Nullable Debt match(Subject subject, Amount amount, boolean counted) {
    Totals totals = totalsByCounter.get(amount.counter());
    Way way = wayOf(subject.action(), amount);
    if (way == null) {
      return null;
    }
    if (totals != null
        && totals.fixedBy == null
        && way != Way.SALE
        && (amount.added() == totals.all || amount.added() == totals.recent)) {
      totals.fixedBy = subject.id();
    }
    var claim = new Claim(amount, way);
    Owed open = owed.get(claim);
    if (counted) {
      owed.computeIfPresent(
          claim, (_, it) -> it.times == 1 ? null : new Owed(it.times - 1, it.last));
    }
    return open == null ? null : new Debt(amount.row(), amount.cell(), open.last, true);
  }

  /** Whether somebody may have meant its adds as fixes. */
  private static boolean isMeant(Action action) {
    return action.origin() instanceof Origin.Request request
        ? !request.principal().equals(Caller.EFFECTS.principal())
        : action.origin() instanceof Origin.Called;
  }

  /** Null for a sale that comes as a call, which no amount is matched with. */
  private static @Nullable Way wayOf(Action action, Amount amount) {
    boolean sale =
        amount.added() < 0
            && action.run().reads().guards().stream()
                .anyMatch(
                    it ->
                        it.floor() > 0
                            && it.cell() == amount.cell()
                            && it.row().equals(amount.row()));
    if (action.origin() instanceof Origin.Request) {
      return sale ? Way.SALE : Way.OTHER_REQUEST;
    }
    return sale ? null : Way.CALL;
  }
}
