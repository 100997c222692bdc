package dev.unpick.core.repair;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.Fix;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Postings;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.core.upgrade.EarlierAdds;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each add that an epoch takes back with later actions that added its exact opposite. Such an
 * action may have been a fix by hand, so it counts as having read its counters.
 *
 * <p>An add that is taken back is a debt, and so are its counter's {@link Totals}. Each such action
 * pays one, if any before it is still open for its {@link Fix.Way}. Actions are found by their
 * amounts, so a counter's other adds cost nothing. What they leave open goes to {@link
 * UnmatchedDebts}.
 */
final class HandFixes implements Totals.Debts {
  private static final long PAIRED = 1;
  private static final long OUTDATED = 2;

  /** Not sales: a counter's totals take so many small values that its sales would match them. */
  private static final long TOTAL_WAYS = Fix.Way.REQUEST.mask() | Fix.Way.CALL.mask();

  private final Parts parts;
  private final History history;
  private final Drafts drafts;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final EarlierAdds earlier;
  private final Totals totals;
  private final UnmatchedDebts unmatched;
  private final Register<Boolean> hasDebts;

  /** Listed under the term of the actions that pay them, and with the ways in which they may. */
  private final Timelines<Long, Boolean> debts;

  /** By term and way, with the number of debts that each leaves open. */
  private final Timelines<Long, Long> payments;

  /** The actions that are paired, and those whose pairing has to be worked out again. */
  private final Timelines<Boolean, Boolean> payers;

  private final Map<Position, Debt> pairings = new ConcurrentHashMap<>();

  HandFixes(Parts parts, int space, OpenKeys keys, RepairQueue queue, Drafts drafts) {
    this.parts = parts;
    this.drafts = drafts;
    this.keys = keys;
    this.queue = queue;
    history = parts.history();
    Staging staging = parts.staging();
    earlier = new EarlierAdds(parts, space, this::book);
    totals = new Totals(staging, space, this);
    unmatched = new UnmatchedDebts(parts, space, drafts, this::matched);
    hasDebts = staging.register(space, '7', Epoch.FLAG, false);
    debts = new Timelines<>(staging, space, '8', Encoder::fixed, Timelines.NO_VALUE);
    payments = new Timelines<>(staging, space, '3', Encoder::fixed, Codec.NUMBER);
    payers = new Timelines<>(staging, space, '4', Encoder::flag, Timelines.NO_VALUE);
    for (var at = next(Position.START, PAIRED); !at.equals(Position.END); at = next(at, PAIRED)) {
      Action payer = action(at);
      // Its debt has gone, but its draft may still ask, and pairing it again will see no change.
      if (payer != null && !share(at, cause(payer))) {
        queue.add(payer.key(), at, Visit.PLAIN);
      }
    }
  }

  /** For jobs. An action whose pairing changes is queued, so one that saw the old is corrected. */
  Map<Position, Debt> pairings() {
    return pairings;
  }

  void take(Finding.TakenBack found) {
    earlier.take(found);
  }

  void take(Finding.Adjusted found) {
    noteDebts();
    owe(found.fix().add(), found.fix().way().mask(), found.position(), found.owed());
    outdateIfPaired(found.position());
  }

  void take(Finding.Recounted found) {
    if (!found.debts().isEmpty() || !found.answered().isEmpty()) {
      noteDebts();
    }
    if (hasDebts.get()) {
      unmatched.take(found);
      outdateIfPaired(found.position());
    }
  }

  /** Whether it uses up its debt depends on its draft. */
  private void outdateIfPaired(Position position) {
    if (pairings.containsKey(position)) {
      payers.put(true, position, OUTDATED | PAIRED, true);
    }
  }

  private void noteDebts() {
    if (!hasDebts.get()) {
      hasDebts.set(true);
    }
  }

  private void book(Finding.TakenBack found) {
    noteDebts();
    for (Add add : found.adds()) {
      owe(add.opposite(), Fix.Way.ANY, found.position(), found.cancelled());
      totals.book(add.opposite(), found.position(), found.cancelled());
    }
  }

  @Override
  public void owe(Add fix, Position position, boolean owed) {
    owe(fix, TOTAL_WAYS, position, owed);
  }

  private void owe(Add fix, long ways, Position position, boolean owed) {
    long term = Terms.added(fix);
    if (owed) {
      debts.put(term, position, ways, true);
    } else {
      debts.remove(term, position);
    }
    if (history.next(term, ways, position) != null) {
      for (Fix.Way way : Fix.Way.values()) {
        outdateNext(new Fix(fix, way), position);
      }
    }
  }

  @Override
  public boolean wasMade(Add add, Position after, Position before) {
    Function<Position, @Nullable Position> step =
        at -> {
          Position next = history.next(Terms.added(add), TOTAL_WAYS, at);
          return next != null && next.isBefore(before) ? next : null;
        };
    return find(fix -> fix.add().equals(add) && (fix.way().mask() & TOTAL_WAYS) != 0, after, step)
        != null;
  }

  /** A live action has been committed. An idle partition has published all that it could meet. */
  void ran(Action action, BooleanSupplier active) {
    if (!hasDebts.get()) {
      return;
    }
    boolean owed = Fix.of(action).stream().anyMatch(fix -> !debts.isEmpty(fix.term()));
    boolean paid = owed && pay(action);
    if ((unmatched.ran(action) || paid) && pair(action) && active.getAsBoolean()) {
      queue.add(action.key(), action.position(), Visit.PLAIN);
    }
  }

  /** No pairing before this will change. */
  Position lowMark() {
    return Position.min(earlier.lowMark(), firstOutdated());
  }

  private Position firstOutdated() {
    return hasDebts.get()
        ? Position.min(
            Position.min(totals.lowMark(), unmatched.lowMark()), next(Position.START, OUTDATED))
        : Position.END;
  }

  /**
   * Pairs some actions, and says if it did. Debts may still come until drafting has reached one.
   */
  boolean work(int limit, Position draftedBefore) {
    if (earlier.work(limit)) {
      return true;
    }
    if (firstOutdated().equals(Position.END) || draftedBefore.isBefore(firstOutdated())) {
      return false;
    }
    for (int done = 0; done < limit && !firstOutdated().equals(Position.END); done++) {
      Position position = firstOutdated();
      if (position.equals(totals.lowMark())) {
        totals.step();
      } else if (position.equals(next(Position.START, OUTDATED)) || unmatched.step()) {
        pairAgain(position);
      }
    }
    return true;
  }

  private void pairAgain(Position position) {
    Action payer = action(position);
    if (payer == null) {
      payers.remove(true, position);
      return;
    }
    if (pay(payer)) {
      unmatched.review(payer);
    }
    if (pair(payer)) {
      OpenKey key = keys.open(payer.key());
      key.indexed(position, parts.staging().openBatch());
      queue.add(key, position, Visit.PLAIN, false);
    }
  }

  /** Lets an action pay what is open before it, and returns whether it pays other debts now. */
  private boolean pay(Action payer) {
    Set<Add> before = matched(payer);
    Revised stored = history.get(payer.position());
    Run now =
        stored == null || stored.current().isCancelled()
            ? null
            : Objects.requireNonNullElse(drafts.get(payer.position()), stored).current();
    for (Fix fix : Fix.of(payer)) {
      Add add = fix.add();
      boolean counts =
          now != null
              && (now.isCancelled()
                  || Add.amountOf(now.write(add.row()), add.cell()) == add.amount());
      pay(fix, payer.position(), counts);
    }
    return !matched(payer).equals(before);
  }

  private Set<Add> matched(Action payer) {
    return Fix.of(payer).stream()
        .filter(fix -> payments.get(account(fix), payer.position()) != null)
        .map(Fix::add)
        .collect(Collectors.toSet());
  }

  /** Returns whether an action's pairing has changed. */
  private boolean pair(Action payer) {
    Position position = payer.position();
    Debt cause = cause(payer);
    if (cause != null) {
      payers.put(true, position, PAIRED, true);
      var counters = Add.of(payer.run()).stream().map(add -> add.read(Cells.EMPTY)).toList();
      Run reader = payer.run().withReads("", new Reads(counters, List.of(), List.of(), List.of()));
      history.index(position, Postings.added(payer, reader, _ -> Value.Missing.ABSENT));
    } else {
      payers.remove(true, position);
    }
    return share(position, cause);
  }

  private boolean share(Position position, @Nullable Debt cause) {
    Debt old = cause == null ? pairings.remove(position) : pairings.put(position, cause);
    return !Objects.equals(old, cause);
  }

  /**
   * One that an earlier repair has cancelled, or that now adds another amount, is paired, and
   * leaves the debt for the next.
   */
  private void pay(Fix fix, Position position, boolean counts) {
    long open = openBefore(fix, position);
    long left = Math.max(0, counts ? open - 1 : open);
    if (left != leftOpen(fix, position)) {
      outdateNext(fix, position);
    }
    if (open > 0) {
      payments.put(account(fix), position, Terms.PRESENT, left);
    } else {
      payments.remove(account(fix), position);
    }
  }

  private static long account(Fix fix) {
    return Hashes.of(fix.term(), fix.way().mask());
  }

  /** The change behind a debt that an action pays, or null if it pays none. */
  private @Nullable Debt cause(Action payer) {
    for (Fix fix : Fix.of(payer)) {
      var debt = debts.previous(fix.term(), payer.position(), fix.way().mask());
      if (debt != null && payments.get(account(fix), payer.position()) != null) {
        Add add = fix.add();
        return new Debt(add.row(), add.cell(), debt.position(), true);
      }
    }
    return unmatched.debtOf(payer);
  }

  private long openBefore(Fix fix, Position position) {
    long term = fix.term();
    long way = fix.way().mask();
    if (debts.previous(term, position, way) == null) {
      return 0;
    }
    Position previous = find(fix::equals, position, at -> history.previous(term, way, at));
    long open = previous == null ? 0 : leftOpen(fix, previous);
    // An action pays by its first run, and may itself owe the same amount by a later one.
    var debt = debts.ceiling(term, previous == null ? Position.START : previous, way);
    for (; debt != null && debt.position().isBefore(position); open++) {
      debt = debts.next(term, debt.position(), way);
    }
    return open;
  }

  private long leftOpen(Fix fix, Position position) {
    var payment = payments.get(account(fix), position);
    return payment == null ? 0 : payment.value();
  }

  private void outdateNext(Fix fix, Position after) {
    Position next = find(fix::equals, after, at -> history.next(fix.term(), fix.way().mask(), at));
    if (next != null) {
      payers.put(true, next, OUTDATED | (pairings.containsKey(next) ? PAIRED : 0), true);
    }
  }

  /** The nearest action that made an add, going one way through the index's hints. */
  private @Nullable Position find(
      Predicate<Fix> wanted, Position from, Function<Position, @Nullable Position> step) {
    for (Position at = step.apply(from); at != null; at = step.apply(at)) {
      Action action = action(at);
      if (action != null && Fix.of(action).stream().anyMatch(wanted)) {
        return at;
      }
    }
    return null;
  }

  private @Nullable Action action(Position position) {
    Revised stored = history.get(position);
    return stored == null ? null : stored.action();
  }

  private Position next(Position after, long mask) {
    var item = hasDebts.get() ? payers.next(true, after, mask) : null;
    return item == null ? Position.END : item.position();
  }
}
