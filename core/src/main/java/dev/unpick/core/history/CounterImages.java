package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A counter's value as it was first recorded. Each live add notes the value that it found, so that
 * is one seek away. Repairs never rewrite those notes, which would be work outside their closures.
 * Instead they mark the row, and the mark says which notes still describe one consistent history.
 */
public final class CounterImages {
  private static final Marks UNMARKED = new Marks(0, 0, 0, 0, 0, 0);

  private final History history;
  private final Rows rows;
  private final Clock clock;
  private final Shelf<RowRef, Marks> marks;

  /**
   * What earlier epochs and the latest one did to a row's counters: the clock when they published,
   * and a bound on how far they moved them.
   */
  private record Marks(
      long earlierClock,
      long earlierSwing,
      long epoch,
      long firstClock,
      long lastClock,
      long swing) {
    /** The same, as an epoch sees it that may not have published yet. */
    Marks seenBy(long other) {
      return other == epoch
          ? this
          : new Marks(lastClock, widen(earlierSwing, swing), other, Long.MAX_VALUE, lastClock, 0);
    }
  }

  public CounterImages(Staging staging, History history, Rows rows, Clock clock) {
    this.history = history;
    this.rows = rows;
    this.clock = clock;
    marks =
        staging.shelf(
            Spaces.POSTINGS,
            'k',
            Keys::of,
            new Codec<>(
                (out, m) ->
                    out.number(m.earlierClock)
                        .number(m.earlierSwing)
                        .number(m.epoch)
                        .number(m.firstClock)
                        .number(m.lastClock)
                        .number(m.swing),
                in ->
                    new Marks(
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number())));
  }

  /** An epoch has published a change to one of a row's counters. */
  public void mark(RowRef row, long epoch, long swing) {
    Marks old = marksOf(row, epoch);
    long now = clock.read();
    marks.put(
        row,
        new Marks(
            old.earlierClock, old.earlierSwing, epoch, Math.min(old.firstClock, now), now, swing));
  }

  /** Adds two swings. The greatest long is no bound at all. */
  public static long widen(long swing, long more) {
    return swing + more < 0 ? Long.MAX_VALUE : swing + more;
  }

  /**
   * How far earlier epochs may have moved a row's counters from what was recorded after a position.
   */
  public long earlierSwing(RowRef row, Position position, long epoch) {
    return standFrom(row, position, epoch) ? 0 : marksOf(row, epoch).earlierSwing;
  }

  /**
   * Whether the first records of a row's counters, from a position on, are what an epoch began
   * with.
   */
  public boolean standFrom(RowRef row, Position position, long epoch) {
    return position.clock() > marksOf(row, epoch).earlierClock;
  }

  /** Live actions after this clock value saw some of an epoch's changes to a row's counters. */
  public long mixedAfter(RowRef row, long epoch) {
    return marksOf(row, epoch).firstClock;
  }

  /** The value before a position as first recorded, or null if the epoch has mixed into that. */
  public @Nullable Value before(RowRef row, int cell, Position position, long epoch) {
    long term = Terms.row(row);
    long mask = Terms.writes(Cells.bit(cell));
    long mixedAfter = mixedAfter(row, epoch);
    for (Position at = history.firstRecorded(term, mask, position);
        at != null;
        at = history.firstRecorded(term, mask, at.successor())) {
      Write write = firstWrite(at, row);
      if (write != null && Cells.has(write.setMask() | write.addMask(), cell)) {
        return at.clock() > mixedAfter ? null : write.before().get(cell);
      }
    }
    return mixedAfter == Long.MAX_VALUE ? rows.get(row).get(cell) : null;
  }

  public @Nullable Write firstWrite(Position position, RowRef row) {
    Revised action = history.get(position);
    return action == null ? null : action.action().run().write(row);
  }

  private Marks marksOf(RowRef row, long epoch) {
    return Objects.requireNonNullElse(marks.get(row), UNMARKED).seenBy(epoch);
  }
}
