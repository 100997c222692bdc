package dev.unpick.core.replay;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.Fix;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a counter was wrong, and whether anybody added to it meanwhile. Its work has a bound,
 * past which it lists more than it has to, and never less. Any thread may run one.
 */
public final class FixSearch {
  /** How many of a counter's changes it looks at. */
  public static final int MOST_CHANGES = 1024;

  private static final int MOST_AMOUNTS = 64;
  private static final int MOST_READS = 64;

  private final HistoryView history;
  private final Function<Position, @Nullable Revised> repaired;
  private final long repair;
  private final RowRef row;
  private final int cell;
  private final Supplier<Map<Long, MovedCounter>> earlierMoves;
  private final boolean movedBefore;
  private final Map<Long, Owed> amounts = new LinkedHashMap<>();

  /** The actions whose own adds the repair mends. */
  private final Set<Position> mended = new HashSet<>();

  /** By sign, the first add that only gets its recorded amount back. */
  private final Map<Integer, Position> firstBack = new HashMap<>();

  private @Nullable Map<Long, MovedCounter> earlier;
  private Position upFrom = Position.END;
  private Position downFrom = Position.END;
  private long shift;
  private int reads;

  /** An amount that the counter was out by from a position on, and how many changes had it. */
  private record Owed(Position from, int times) {}

  /**
   * @param repaired an action with what this repair makes of it
   * @param mark the row's, before this repair
   * @param earlierMoves by repair
   */
  public FixSearch(
      HistoryView history,
      Function<Position, @Nullable Revised> repaired,
      long repair,
      RowRef row,
      int cell,
      CounterMarks.Mark mark,
      Supplier<Map<Long, MovedCounter>> earlierMoves) {
    this.history = history;
    this.repaired = repaired;
    this.repair = repair;
    this.row = row;
    this.cell = cell;
    this.earlierMoves = earlierMoves;
    movedBefore = mark.clock() != 0;
  }

  /**
   * The repair changes what the action at a position adds. Call these in the order of positions.
   */
  public void added(Position position, long more) {
    shift += more;
    Position from = wrongFrom(position, more);
    wrong(from, more);
    owe(more, from, 1);
    owe(shift, from, 0);
  }

  /** After a set, in history or in the repair, the counter is out by just this. */
  public void set(Position position, long difference) {
    long more = difference - shift;
    shift = difference;
    if (difference != 0) {
      Position from = wrongFrom(position, more);
      wrong(from, difference);
      owe(difference, from, more == 0 ? 0 : 1);
      // A handler may have read the counter, and set it to a sum.
      wrong(from, more);
    }
  }

  /** From a position on, an add with the sign of an amount may have been a fix. */
  public void wrong(Position from, long amount) {
    upFrom = amount > 0 ? Position.min(upFrom, from) : upFrom;
    downFrom = amount < 0 ? Position.min(downFrom, from) : downFrom;
  }

  private void owe(long amount, Position from, int times) {
    if (amount != 0 && (amounts.size() < MOST_AMOUNTS || amounts.containsKey(amount))) {
      amounts.merge(
          amount,
          new Owed(from, times),
          (one, other) -> new Owed(Position.min(one.from, other.from), one.times + other.times));
    }
  }

  /**
   * An add that only gets its recorded amount back was missed from when a repair or a set took it
   * away. But it may itself have been a fix of what another repair has mended, or have offset one.
   */
  private Position wrongFrom(Position position, long more) {
    Revised action = movedBefore ? repaired.apply(position) : null;
    long first = action == null ? 0 : amountOf(action.action().run());
    Revision away =
        action == null || amountOf(action.current()) != first || setsOtherwise(action)
            ? null
            : action.revisions().stream()
                .filter(each -> amountOf(each.run()) != first)
                .findFirst()
                .orElse(null);
    if (away == null) {
      if (more != 0 && (action == null || amountOf(action.current()) != more)) {
        mended.add(position);
      }
      return position;
    }
    earlier = earlier != null ? earlier : earlierMoves.get();
    MovedCounter move = earlier.get(away.repair());
    firstBack.putIfAbsent(Long.signum(first), position);
    return move == null
            || earlier.values().stream()
                .anyMatch(
                    each ->
                        each.wasWrongBefore(position, first) || each.wasWrongBefore(position, more))
        ? position
        : Position.max(position, takenAwayAt(position, move));
  }

  /** A set that comes, goes or changes gives no add back, whatever its value. */
  private boolean setsOtherwise(Revised action) {
    return !Objects.equals(valueSetBy(action.current()), valueSetBy(action.action().run()));
  }

  private @Nullable Long valueSetBy(Run run) {
    Write write = run.write(row);
    return write != null && write.sets(cell) ? write.values().get(cell).count() : null;
  }

  private Position takenAwayAt(Position add, MovedCounter move) {
    Position set = history.ceiling(Terms.row(row), Terms.sets(Cells.bit(cell)), add.successor());
    return Position.min(Position.before(move.switchedClock()), set == null ? Position.END : set);
  }

  private long amountOf(Run run) {
    return Write.amountOf(run.write(row), cell);
  }

  /**
   * Ends the search.
   *
   * @param total by how much the live value changes
   * @param until where a set has made the counter right for good, or the end
   */
  public MovedCounter result(long total, Position until, long clock) {
    if (earlier != null) {
      // What comes back may have hidden from earlier repairs how far out the counter had been.
      long inAll = total + earlier.values().stream().mapToLong(MovedCounter::shift).sum();
      wrong(firstBack.getOrDefault(Long.signum(inAll), Position.END), inAll);
    }
    var moved =
        new MovedCounter(row, cell, total, upFrom, downFrom, until, clock, List.of(), false);
    Position from = total > 0 ? upFrom : downFrom;
    if (total != 0 && !from.equals(Position.END)) {
      amounts.putIfAbsent(total, new Owed(from, 0));
    }
    var matches = new ArrayList<Position>();
    amounts.forEach((amount, owed) -> match(moved, new Add(row, cell, amount), owed, matches));
    return !matches.isEmpty() || hasAdd(moved) ? moved.listed(matches) : moved;
  }

  private void match(MovedCounter moved, Add add, Owed owed, List<Position> matches) {
    long term = Terms.added(add);
    Position first = history.ceiling(term, Fix.Way.ANY, owed.from);
    if (first == null) {
      return;
    }
    for (Fix.Way way : Fix.Way.values()) {
      // A counter's totals take so many small values that its sales would match them.
      int wanted = way == Fix.Way.CHECKED_REQUEST ? owed.times : Math.max(1, owed.times);
      for (Position at = first;
          wanted > 0 && reads < MOST_READS && (at = history.ceiling(term, way.mask(), at)) != null;
          at = at.successor()) {
        if (counts(moved, at)
            && Fix.wasAskedFor(Objects.requireNonNull(repaired.apply(at)).action(), add)) {
          matches.add(at);
          wanted--;
        }
      }
    }
  }

  private boolean hasAdd(MovedCounter moved) {
    reads = 0;
    for (Position at = Position.START;
        (at = history.firstAdd(moved, at)) != null;
        at = at.successor()) {
      if (reads >= MOST_READS || counts(moved, at)) {
        return true;
      }
    }
    return false;
  }

  private boolean counts(MovedCounter moved, Position position) {
    if (mended.contains(position)) {
      return false;
    }
    reads++;
    Revised action = repaired.apply(position);
    return action != null && amountOf(action.current()) != 0 && moved.standsFor(action, repair);
  }
}
