package dev.unpick.core.replay;

import dev.unpick.model.RowRef;
import org.jspecify.annotations.Nullable;

/** One field of one row, or with number 0, whether the row exists. */
record Cell(RowRef row, int number) {
  // Written out: a record's own versions are slow until compiled, and a first repair is cold.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cell that && number == that.number && row.equals(that.row);
  }

  @Override
  public int hashCode() {
    return row.hashCode() * 31 + number;
  }
}
