package dev.unpick.model.history;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import java.util.List;

/** When a partition's tables gained fields, oldest first. A table's first fields are not listed. */
public record AddedFields(List<Addition> additions) {
  public static final AddedFields NONE = new AddedFields(List.of());

  /** Every action up to the clock value ran before the table had this cell. */
  public record Addition(int table, int cell, long clock) {}

  public boolean anyAfter(Position action) {
    return !additions.isEmpty() && action.clock() <= additions.getLast().clock;
  }

  /** The cells that a table has gained at any time. */
  public long of(int table) {
    return after(Position.START, table);
  }

  /** The cells that a table has gained since an action. */
  public long after(Position action, int table) {
    long cells = 0;
    for (Addition addition : additions) {
      if (addition.table == table && action.clock() <= addition.clock) {
        cells |= Cells.bit(addition.cell);
      }
    }
    return cells;
  }
}
