package dev.unpick.core.history;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/**
 * A row's published cells just before each position from one to another, both included. Where a row
 * is next replaced whole, or never written again, one search finds what {@link PastValues} would
 * find cell by cell.
 */
public record PastRow(Position from, Position to, Cells cells) {
  private static final int MOST_STRAY_POSTINGS = 4;

  /** Null unless it is quick to find, and small. */
  public static @Nullable PastRow find(RowRef row, Position position, PastValues.Basis basis) {
    PastRow found = basis.complete().isBefore(position) ? null : search(row, position, basis);
    return found != null && found.cells.chars() <= PastValues.KEPT_CHARS ? found : null;
  }

  private static @Nullable PastRow search(RowRef row, Position position, PastValues.Basis basis) {
    long term = Terms.row(row);
    long writers = Terms.writes(Cells.ALL);
    Position next = position;
    for (int strays = 0; strays < MOST_STRAY_POSTINGS; strays++) {
      Position at = basis.history().ceiling(term, writers, next);
      if (at == null) {
        Cells live = basis.history().row(row);
        // A write may be committed meanwhile, so the index is asked again after the row.
        return basis.history().hasLive(term, writers, basis.complete().clock())
            ? null
            : new PastRow(position, basis.complete(), live);
      }
      Revised action = basis.published(at);
      Write write = action == null ? null : action.current().write(row);
      if (write != null) {
        return write.isWholeRow() ? new PastRow(position, at, write.before().loaded()) : null;
      }
      next = at.successor();
    }
    return null;
  }

  public boolean covers(Position position) {
    return !position.isBefore(from) && !to.isBefore(position);
  }
}
