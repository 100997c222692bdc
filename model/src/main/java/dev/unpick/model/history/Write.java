package dev.unpick.model.history;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a run did to one row. An insert or a delete sets {@link Cells#ALL}.
 *
 * @param addMask in an insert, the counters that it added to and did not set, and the cells that it
 *     {@linkplain #emptied emptied}
 * @param values the new values of the set cells, and the deltas of the added ones
 * @param before the values that the set cells had, since their own writes may have expired. A first
 *     run also notes what the added cells had, which no repair corrects
 * @param dormant kept for a decision, but without effect because its row does not exist
 */
public record Write(
    RowRef row, long setMask, long addMask, Cells values, Cells before, boolean dormant) {
  public boolean sets(int cell) {
    return Cells.has(setMask, cell);
  }

  public boolean touches(int cell) {
    return Cells.has(setMask | addMask, cell);
  }

  public boolean isWholeRow() {
    return setMask == Cells.ALL;
  }

  public Value applyTo(int cell, Value old) {
    return sets(cell) ? values.get(cell) : old.plus(values.get(cell).count());
  }

  public Cells applyTo(Cells old) {
    return isWholeRow()
        ? values
        : Cells.gather(
            Cells.below(Math.max(old.width(), values.width())),
            cell -> applyTo(cell, old.get(cell)));
  }

  public Write withBefore(Cells other) {
    return new Write(row, setMask, addMask, values, other, dormant);
  }

  /** The cells in which it adds to what was there. */
  public long adds() {
    return addMask & ~setMask;
  }

  /** The cells to which an insert gave no value or 0, as against those that it left out. */
  public long emptied() {
    return isWholeRow() ? addMask & ~values.differences(Cells.EMPTY) : 0;
  }

  /** Only what it does to its row, for comparing two runs. */
  public Write effect() {
    return new Write(row, setMask, adds(), values, Cells.EMPTY, dormant);
  }

  /** The cells that two writes to one row treat differently. Null is no write. */
  public static long differences(@Nullable Write one, @Nullable Write other) {
    if (one == null || other == null) {
      Write only = one == null ? other : one;
      return only == null ? 0 : only.setMask | only.addMask;
    }
    return (one.setMask ^ other.setMask) | one.values.differences(other.values);
  }

  /** What a write adds to a counter, or starts it with in a new row. */
  public static long amountOf(@Nullable Write write, int cell) {
    return write != null
            && !write.dormant()
            && (write.isWholeRow() || Cells.has(write.adds(), cell))
            && write.values().get(cell) instanceof Value.Count count
        ? count.count()
        : 0;
  }
}
