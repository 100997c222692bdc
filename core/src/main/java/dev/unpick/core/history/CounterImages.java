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
  private static final Marks UNMARKED = new Marks(0, 0, 0, 0);

  private final History history;
  private final Rows rows;
  private final Clock clock;
  private final Shelf<RowRef, Marks> marks;

  /**
   * The clock at the last publishing of earlier epochs, and at the latest epoch's first and last.
   */
  private record Marks(long earlierClock, long epoch, long firstClock, long lastClock) {}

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
                        .number(m.epoch)
                        .number(m.firstClock)
                        .number(m.lastClock),
                in -> new Marks(in.number(), in.number(), in.number(), in.number())));
  }

  /** An epoch has published a change to one of a row's counters. */
  public void mark(RowRef row, long epoch) {
    Marks old = marksOf(row);
    long now = clock.read();
    marks.put(
        row,
        old.epoch == epoch
            ? new Marks(old.earlierClock, epoch, old.firstClock, now)
            : new Marks(old.lastClock, epoch, now, now));
  }

  /**
   * Whether the first records of a row's counters, from a position on, are what an epoch began
   * with.
   */
  public boolean standFrom(RowRef row, Position position, long epoch) {
    Marks known = marksOf(row);
    return position.clock() > (known.epoch == epoch ? known.earlierClock : known.lastClock);
  }

  /** Live actions after this clock value saw some of an epoch's changes to a row's counters. */
  public long mixedAfter(RowRef row, long epoch) {
    Marks known = marksOf(row);
    return known.epoch == epoch ? known.firstClock : Long.MAX_VALUE;
  }

  /** The value before a position as first recorded, or null if the epoch has mixed into that. */
  public @Nullable Value before(RowRef row, int cell, Position position, long epoch) {
    long term = Terms.row(row);
    long mask = Terms.writes(Cells.bit(cell));
    long mixedAfter = mixedAfter(row, epoch);
    for (Position at = history.ceiling(term, mask, position);
        at != null;
        at = history.next(term, mask, at)) {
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

  private Marks marksOf(RowRef row) {
    return Objects.requireNonNullElse(marks.get(row), UNMARKED);
  }
}
