package dev.unpick.core.replay;

import dev.unpick.core.history.Terms;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A walk over the actions that a change may reach. Only its next stop is queued, and cursors that
 * meet merge, so many changes to one cell cost one pass over its readers.
 *
 * @param row set if it follows a row's cells, where a set ends the walk for its cell; otherwise it
 *     follows the guards whose margins are in the mask
 * @param lastClock where it ends. Later actions are checked as they run, and following them too
 *     might never end
 */
public record Cursor(long term, @Nullable RowRef row, long cells, long lastClock) {
  /** A cursor that has no further stop among the actions that a job could see. */
  public record RanOut(Cursor cursor, Position after) {}

  /** The end of a cursor whose change the partition's thread has not seen yet. */
  public static final long OPEN = Long.MAX_VALUE;

  public static final Codec<Cursor> CODEC =
      new Codec<>(
          (out, c) ->
              out.fixed(c.term).optional(c.row, Encoder::row).mask(c.cells).signed(c.lastClock),
          in -> new Cursor(in.fixed(), in.optional(Decoder::row), in.mask(), in.signed()));

  /** The mask of the postings that it stops at. */
  public long stops() {
    return row == null ? cells : Terms.reads(cells) | Terms.sets(cells);
  }

  /** About how much memory it takes. */
  int weight() {
    return row == null ? 48 : 112 + row.key().length();
  }

  public Cursor endingBy(long clock) {
    return clock < lastClock ? new Cursor(term, row, cells, clock) : this;
  }

  /** The two as one, or null if they walk different things. */
  @Nullable Cursor merge(Cursor other) {
    return term == other.term && Objects.equals(row, other.row)
        ? new Cursor(term, row, cells | other.cells, Math.max(lastClock, other.lastClock))
        : null;
  }
}
