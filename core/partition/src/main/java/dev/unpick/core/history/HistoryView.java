package dev.unpick.core.history;

import dev.unpick.core.question.MovedCounter;
import dev.unpick.core.state.TimelineSearch;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionBlocks;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.StoredAction;
import dev.unpick.model.store.WholeRevisions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's actions by position, as first recorded and as revised. Searches cover what first
 * runs touched and what replays came to touch, and may also return positions that do not match.
 */
public abstract sealed class HistoryView permits History, CommittedHistory {
  /** A page of the filter of revisions covers about four seconds. */
  static final int CLOCK_PAGE_SHIFT = 22;

  /** The filter of replays' terms has 4,096 pages. */
  static final int TERM_PAGE_SHIFT = 52;

  final int partition;
  final StoreReader store;
  final LivePositions positions;
  private final RevisionBlocks blocks;

  HistoryView(int partition, LivePositions positions, StoreReader store, RevisionBlocks blocks) {
    this.positions = positions;
    this.partition = partition;
    this.store = store;
    this.blocks = blocks;
  }

  /** A live action as first recorded. */
  abstract @Nullable Action record(long clock);

  abstract long nextRecord(long term, long mask, long afterClock);

  /** Earlier actions are not indexed by {@link Heading}. */
  abstract long headingsFrom();

  abstract boolean mayBeRevised(Position position);

  abstract List<RevisionRef> refs(Position position);

  /** Null if no replay has been indexed under the term. */
  abstract @Nullable TimelineSearch<Long, Boolean> replays(long term);

  public abstract Cells row(RowRef row);

  public abstract CounterMarks.Mark counterMark(RowRef row);

  public final RevisionBlocks blocks() {
    return blocks;
  }

  /** Where an action that runs live here at a clock value is. */
  public final Position positionAt(long clock) {
    return positions.at(clock);
  }

  /** The action that ran live at a position, as first recorded. */
  public final @Nullable Action live(Position position) {
    return position.equals(positionAt(position.clock())) ? record(position.clock()) : null;
  }

  /** The same, but if its record is longer than this, it may have a cancelled run for its own. */
  public @Nullable Action outline(Position position, int mostBytes) {
    return live(position);
  }

  public final @Nullable Revised get(Position position) {
    return stored(position, null).revised();
  }

  /** The caller may already have the action as it was first recorded. */
  public final StoredAction stored(Position position, @Nullable Action recorded) {
    boolean revised = mayBeRevised(position);
    Revised first = revised ? WholeRevisions.get(store, position) : null;
    if (first == null) {
      Action action = recorded != null ? recorded : live(position);
      first = action == null ? null : Revised.never(action);
    }
    return new StoredAction(first, revised ? refs(position) : List.of(), blocks);
  }

  /** The published write of the action at a position to a row. */
  public final @Nullable Write write(Position position, RowRef row) {
    Revised action = get(position);
    return action == null ? null : action.current().write(row);
  }

  /** The first live action under a term after a clock value that passes a test. */
  public final @Nullable Action findLive(long term, long afterClock, Predicate<Action> test) {
    for (long clock = afterClock;
        (clock = nextRecord(term, Terms.PRESENT, clock)) != Store.NONE; ) {
      Action action = record(clock);
      if (action != null && test.test(action)) {
        return action;
      }
    }
    return null;
  }

  /** Whether a live action after a clock value is posted under a term with any bit of a mask. */
  public final boolean hasLive(long term, long mask, long afterClock) {
    return nextRecord(term, mask, afterClock) != Store.NONE;
  }

  /** The first position after another that is posted under a term with any bit of a mask. */
  public final @Nullable Position next(long term, long mask, Position after) {
    boolean included = after.isBefore(positionAt(after.clock()));
    long clock = nextRecord(term, mask, after.clock() - (included ? 1 : 0));
    TimelineSearch<Long, Boolean> replays = replays(term);
    return earlier(clock, replays == null ? null : replays.next(term, after, mask));
  }

  /** Like {@link #next}, but including the position itself. */
  public final @Nullable Position ceiling(long term, long mask, Position from) {
    boolean included = !positionAt(from.clock()).isBefore(from);
    long clock = nextRecord(term, mask, from.clock() - (included ? 1 : 0));
    TimelineSearch<Long, Boolean> replays = replays(term);
    return earlier(clock, replays == null ? null : replays.ceiling(term, from, mask));
  }

  private @Nullable Position earlier(long clock, Timelines.@Nullable Item<Boolean> replayed) {
    return Position.earlier(
        clock == Store.NONE ? null : positionAt(clock),
        replayed == null ? null : replayed.position());
  }

  /**
   * The first action from a position on that may move a counter one way. Without headings, that is
   * any of its adds, inserts or deletes.
   */
  public final @Nullable Position firstMove(Heading heading, Position from) {
    if (from.equals(Position.END)) {
      return null;
    }
    long indexed = headingsFrom();
    Position add =
        from.clock() >= indexed
            ? null
            : ceiling(
                Terms.row(heading.row()),
                Terms.adds(Cells.bit(heading.cell())) | Terms.sets(Cells.EXISTENCE),
                from);
    return add != null && add.clock() < indexed
        ? add
        : ceiling(heading.term(), heading.mask(), from);
  }

  /** A call's first position, and then all to which drafts may have moved it. */
  public final List<Position> placesOf(Position home) {
    long term = Terms.moved(home);
    TimelineSearch<Long, Boolean> moves = replays(term);
    if (moves == null) {
      return List.of(home);
    }
    var places = new ArrayList<>(List.of(home));
    for (var next = moves.next(term, Position.START, Terms.PRESENT);
        next != null;
        next = moves.next(term, next.position(), Terms.PRESENT)) {
      places.add(next.position());
    }
    return places;
  }

  /** The action of a call that was sent live, if it has run after a clock value. */
  public final @Nullable Action call(Position parent, int index, long afterClock) {
    return findLive(
        Terms.call(parent, index),
        Math.max(afterClock, parent.clock()),
        action ->
            action.origin() instanceof Origin.Called origin
                && origin.parent().equals(parent)
                && origin.index() == index);
  }

  /** The first position from one on at which the index has an add that a counter may stand for. */
  public final @Nullable Position firstAdd(MovedCounter moved, Position from) {
    Position found =
        Position.earlier(
            firstMove(
                new Heading(moved.row(), moved.cell(), true), Position.max(from, moved.upFrom())),
            firstMove(
                new Heading(moved.row(), moved.cell(), false),
                Position.max(from, moved.downFrom())));
    return found != null && found.isBefore(moved.until()) ? found : null;
  }
}
