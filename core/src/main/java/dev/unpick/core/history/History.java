package dev.unpick.core.history;

import dev.unpick.core.state.PackedShelf;
import dev.unpick.core.state.Presence;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's actions by position, as first recorded and as revised. Searches cover what first
 * runs touched and what replays came to touch, and may also return positions that do not match.
 */
public final class History {
  /** A page of revisions covers about four seconds, and there are 4,096 pages of terms. */
  private static final int CLOCK_PAGE_SHIFT = 22;

  private static final int TERM_PAGE_SHIFT = 52;

  private static final int SHORT_GAP = 4;

  private final int partition;
  private final Presence revisedPositions;
  private final Presence replayTerms;
  private final Staging staging;
  private final RecordLog log;
  private final Gaps gaps = new Gaps();
  private final PackedShelf<Position, Revised> revised;
  private final Timelines<Long, Boolean> replayPostings;
  private final Register<Long> firstClock;

  public History(int partition, Staging staging) {
    this.partition = partition;
    this.staging = staging;
    log = new RecordLog(staging);
    revisedPositions = new Presence(staging, Spaces.POSTINGS, 'a');
    replayTerms = new Presence(staging, Spaces.POSTINGS, 't');
    revised = staging.packedShelf(Spaces.REVISED, Keys::of, HistoryCodec.REVISED);
    replayPostings =
        new Timelines<>(staging, Spaces.POSTINGS, 'p', Encoder::fixed, Timelines.NO_VALUE);
    firstClock = staging.register(Spaces.META, 'f', Codec.NUMBER, Long.MAX_VALUE);
  }

  /** Call it before the action's writes are applied to the rows. */
  public void append(Action action, Rows rows) {
    log.append(action, Postings.of(action, rows));
    if (firstClock.get() == Long.MAX_VALUE) {
      firstClock.set(action.position().clock());
    }
  }

  public void revise(Revised action) {
    Position position = action.action().position();
    revised.put(position, action);
    for (Write write : action.current().writes()) {
      gaps.written(write.row(), position);
    }
    revisedPositions.add(position.clock() >> CLOCK_PAGE_SHIFT, position.hash());
  }

  /**
   * Indexes what a replay of an action touches and its first run did not.
   *
   * @param counter the value that a guard of the replay was checked against
   */
  public void index(Action action, Run replay, Function<Reads.Guard, Value> counter) {
    if (Postings.covers(action.run(), replay)) {
      return;
    }
    Postings recorded = Postings.of(action.run());
    long[] pairs = Postings.ofReplay(replay, action.run(), counter).toPairs();
    for (int i = 0; i < pairs.length; i += 2) {
      long missing = pairs[i + 1] & ~recorded.maskOf(pairs[i]);
      if (missing != 0) {
        var known = isReplayed(pairs[i]) ? replayPostings.get(pairs[i], action.position()) : null;
        replayTerms.add(pairs[i] >>> TERM_PAGE_SHIFT, pairs[i]);
        replayPostings.put(
            pairs[i], action.position(), missing | (known == null ? 0 : known.mask()), true);
      }
    }
  }

  public @Nullable Revised get(Position position) {
    Revised known =
        revisedPositions.mayHold(position.clock() >> CLOCK_PAGE_SHIFT, position.hash())
            ? revised.get(position)
            : null;
    if (known != null || !position.isLive() || position.partition() != partition) {
      return known;
    }
    Action action = log.get(position.clock());
    return action == null ? null : Revised.never(action);
  }

  /** The published write of the action at a position to a row. */
  public @Nullable Write write(Position position, RowRef row) {
    Revised action = get(position);
    return action == null ? null : action.current().write(row);
  }

  /** The first live action under a term after a clock value that passes a test. */
  public @Nullable Action findLive(long term, long afterClock, Predicate<Action> test) {
    for (long clock = afterClock; (clock = log.next(term, Terms.PRESENT, clock)) != Store.NONE; ) {
      Action action = log.get(clock);
      if (action != null && test.test(action)) {
        return action;
      }
    }
    return null;
  }

  /** The first position after another that is posted under a term with any bit of a mask. */
  public @Nullable Position next(long term, long mask, Position after) {
    long clock = log.next(term, mask, after.clock() - (partition > after.partition() ? 1 : 0));
    return earlier(clock, isReplayed(term) ? replayPostings.next(term, after, mask) : null);
  }

  /** Like {@link #next}, but including the position itself. */
  public @Nullable Position ceiling(long term, long mask, Position from) {
    return earlier(
        ceilingClock(term, mask, from),
        isReplayed(term) ? replayPostings.ceiling(term, from, mask) : null);
  }

  /** Like {@link #ceiling}, among what first runs posted. */
  @Nullable Position firstRecorded(long term, long mask, Position from) {
    return earlier(ceilingClock(term, mask, from), null);
  }

  private long ceilingClock(long term, long mask, Position from) {
    boolean included = !Position.live(from.clock(), partition).isBefore(from);
    return log.next(term, mask, from.clock() - (included ? 1 : 0));
  }

  public @Nullable Position previous(long term, long mask, Position before) {
    boolean included =
        before.clock() < Long.MAX_VALUE
            && Position.live(before.clock(), partition).isBefore(before);
    long clock = log.previous(term, mask, before.clock() + (included ? 1 : 0));
    var replayed = isReplayed(term) ? replayPostings.previous(term, before, mask) : null;
    if (clock == Store.NONE) {
      return replayed == null ? null : replayed.position();
    }
    Position live = Position.live(clock, partition);
    return replayed == null ? live : Position.max(live, replayed.position());
  }

  private boolean isReplayed(long term) {
    return replayTerms.mayHold(term >>> TERM_PAGE_SHIFT, term);
  }

  private @Nullable Position earlier(long clock, Timelines.@Nullable Item<Boolean> replayed) {
    if (clock == Store.NONE) {
      return replayed == null ? null : replayed.position();
    }
    Position live = Position.live(clock, partition);
    return replayed == null ? live : Position.min(live, replayed.position());
  }

  /** The first position after another whose published write sets any of a row's cells. */
  public @Nullable Position nextSet(RowRef row, long cells, Position after) {
    Written next = nextWrite(row, Terms.sets(cells), after);
    while (next != null && (next.write.setMask() & cells) == 0) {
      next = nextWrite(row, Terms.sets(cells), next.position);
    }
    return next == null ? null : next.position;
  }

  /** A published write, and where it is. */
  record Written(Position position, Write write) {}

  /**
   * The first published write to a row after a position, among its postings with any bit of a mask.
   */
  @Nullable Written nextWrite(RowRef row, long mask, Position after) {
    long term = Terms.row(row);
    Position reached = after;
    Written found = null;
    int empty = 0;
    for (Position at; found == null && (at = next(term, mask, reached)) != null; ) {
      Write write = write(at, row);
      if (write != null) {
        found = new Written(at, write);
      } else {
        reached = gaps.skip(row, mask, at);
        empty += reached.equals(at) ? 1 : SHORT_GAP;
      }
    }
    if (empty >= SHORT_GAP) {
      gaps.note(row, mask, after, reached);
    }
    return found;
  }

  /** The clock value of the first action ever, or the greatest long if there has been none. */
  public long firstClock() {
    return firstClock.get();
  }

  public void expireBefore(long clock) {
    staging.expireRecordsBefore(clock);
    staging.clearBelow(Spaces.REVISED, Keys.of(Position.before(clock)));
    // No other tag of that space sorts before this one.
    staging.clearBelow(Spaces.POSTINGS, Staging.tagged('a', Keys.of(clock >> CLOCK_PAGE_SHIFT)));
  }

  /** The first term that replays are indexed under, from one on in unsigned order. */
  @Nullable Long replayedTermFrom(long term) {
    return replayPostings.listFrom(term, Decoder::fixed);
  }

  /** Drops a term's first entry from replays if it is before a position, and says if it was. */
  boolean expireFirstReplay(long term, Position before) {
    var first = replayPostings.ceiling(term, Position.START, Cells.ALL);
    boolean expired = first != null && first.position().isBefore(before);
    if (first != null && expired) {
      replayPostings.remove(term, first.position());
    }
    return expired;
  }

  public void forgetCommitted() {
    log.forgetCommitted();
  }
}
