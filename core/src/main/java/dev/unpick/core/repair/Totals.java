package dev.unpick.core.repair;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The running totals of what an epoch takes back from each counter, since one fix by hand may make
 * up for several adds. A total is owed from its last add on, like that add itself.
 */
final class Totals {
  /** An add that is found late changes all later totals of its counter, so they are bounded. */
  private static final int MOST_ADDS = 1000;

  /** Where the totals are owed. */
  interface Debts {
    void owe(Add fix, Position position, boolean owed);

    /** Whether an action between two positions, both excluded, made an add. */
    boolean wasMade(Add fix, Position after, Position before);
  }

  private record Counter(RowRef row, int cell) {
    Add add(long amount) {
      return new Add(row, cell, amount);
    }
  }

  /**
   * What would make up for one add, for all up to it, and for those since a total was last added.
   */
  private record Owed(long own, int adds, long all, long recent) {
    static final Owed NOTHING = new Owed(0, 0, 0, 0);

    static final Codec<Owed> CODEC =
        new Codec<>(
            (out, it) -> out.signed(it.own).number(it.adds).signed(it.all).signed(it.recent),
            in -> new Owed(in.signed(), in.count(), in.signed(), in.signed()));

    long[] totals() {
      return LongStream.of(all, recent).distinct().filter(sum -> sum != 0 && sum != own).toArray();
    }
  }

  private final Debts debts;
  private final Timelines<Counter, Owed> owed;

  /** Where totals have to be worked out again. */
  private final Timelines<Boolean, List<Counter>> outdated;

  Totals(Staging staging, int space, Debts debts) {
    this.debts = debts;
    owed = new Timelines<>(staging, space, '=', Totals::write, Owed.CODEC);
    outdated =
        new Timelines<>(
            staging,
            space,
            '?',
            Encoder::flag,
            new Codec<>(
                (out, counters) -> out.list(counters, Totals::write),
                in -> in.list(one -> new Counter(one.row(), one.count()))));
  }

  private static void write(Encoder out, Counter counter) {
    out.row(counter.row).number(counter.cell);
  }

  /** The add at a position, which a fix would make up for, is taken back or no longer is. */
  void book(Add fix, Position position, boolean takenBack) {
    var counter = new Counter(fix.row(), fix.cell());
    update(counter, position, takenBack ? sum(counter, position, fix.amount()) : null);
  }

  /** No total before this will change, unless another add is taken back. */
  Position lowMark() {
    var first = outdated.next(true, Position.START, Terms.PRESENT);
    return first == null ? Position.END : first.position();
  }

  /** Works out the totals at the low mark again. */
  void step() {
    Position position = lowMark();
    List<Counter> counters = outdatedAt(position);
    outdated.remove(true, position);
    for (Counter counter : counters) {
      var old = owed.get(counter, position);
      if (old != null) {
        update(counter, position, sum(counter, position, old.value().own));
      }
    }
  }

  private Owed sum(Counter counter, Position position, long own) {
    var last = owed.previous(counter, position, Terms.PRESENT);
    Owed before = last == null ? Owed.NOTHING : last.value();
    if (before.adds == MOST_ADDS) {
      return new Owed(own, MOST_ADDS, 0, 0);
    }
    boolean fixed =
        last != null
            && LongStream.of(before.all, before.recent)
                .distinct()
                .anyMatch(sum -> debts.wasMade(counter.add(sum), last.position(), position));
    return new Owed(own, before.adds + 1, before.all + own, (fixed ? 0 : before.recent) + own);
  }

  private void update(Counter counter, Position position, @Nullable Owed now) {
    var old = owed.get(counter, position);
    if (old == null ? now == null : old.value().equals(now)) {
      return;
    }
    if (old != null) {
      owe(counter, position, old.value(), false);
      owed.remove(counter, position);
    }
    if (now != null) {
      owe(counter, position, now, true);
      owed.put(counter, position, Terms.PRESENT, now);
    }
    var next = owed.next(counter, position, Terms.PRESENT);
    if (next != null && !outdatedAt(next.position()).contains(counter)) {
      var counters = new ArrayList<>(outdatedAt(next.position()));
      counters.add(counter);
      outdated.put(true, next.position(), Terms.PRESENT, counters);
    }
  }

  private void owe(Counter counter, Position position, Owed sums, boolean isOwed) {
    for (long total : sums.totals()) {
      debts.owe(counter.add(total), position, isOwed);
    }
  }

  private List<Counter> outdatedAt(Position position) {
    var item = outdated.get(true, position);
    return item == null ? List.of() : item.value();
  }
}
