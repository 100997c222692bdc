package dev.unpick.core.history;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The published value of a cell at a past position. It is what the next set replaced, or else the
 * live value, less the adds in between. So the cost follows what has happened to that cell since.
 */
public final class PastValues {
  private final History history;
  private final Rows rows;

  public PastValues(History history, Rows rows) {
    this.history = history;
    this.rows = rows;
  }

  /** The value just before a position. */
  public Value before(RowRef row, int cell, Position position) {
    return Objects.requireNonNull(new Walk(row, cell, position).resume(Integer.MAX_VALUE, null));
  }

  /** A published value just before a position. */
  public record Anchor(Position position, Value value) {}

  /**
   * A search that can be spread over slices, since a hot counter may have millions of later adds.
   */
  public final class Walk {
    private final RowRef row;
    private final int cell;
    private final Position start;
    private @Nullable Position reached;
    private long added;

    public Walk(RowRef row, int cell, Position start) {
      this.row = row;
      this.cell = cell;
      this.start = start;
    }

    public Position start() {
      return start;
    }

    /**
     * The value before the start, or null if the steps ran out.
     *
     * @param anchor a value that is already known, where the walk can stop if it gets there
     */
    public @Nullable Value resume(int steps, @Nullable Anchor anchor) {

      long mask = Terms.writes(Cells.bit(cell));
      for (int step = 0; step < steps; step++) {
        History.Written next =
            reached == null ? first(mask) : history.nextWrite(row, mask, reached);
        if (next == null) {
          return rows.get(row).get(cell).plus(-added);
        }
        Position at = next.position();
        boolean anchorAhead =
            anchor != null
                && (reached == null
                    ? !anchor.position.isBefore(start)
                    : reached.isBefore(anchor.position));
        if (anchor != null && anchorAhead && !at.isBefore(anchor.position)) {
          return anchor.value.plus(-added);
        }
        Write write = next.write();
        if (write.sets(cell)) {
          return write.before().get(cell).plus(-added);
        }
        added += write.values().get(cell).count();
        reached = at;
      }
      return null;
    }

    private History.@Nullable Written first(long mask) {
      Position at = history.ceiling(Terms.row(row), mask, start);
      if (at == null) {
        return null;
      }
      Write write = history.write(at, row);
      return write != null ? new History.Written(at, write) : history.nextWrite(row, mask, at);
    }
  }
}
