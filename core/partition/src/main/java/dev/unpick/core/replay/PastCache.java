package dev.unpick.core.replay;

import dev.unpick.core.history.PastRow;
import dev.unpick.core.history.PastValues;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.HashMap;
import java.util.Map;

/**
 * The cells of one key whose published past has been looked into. A large key reads millions once,
 * so those that are quick to find again are let go now and then.
 */
final class PastCache {
  private static final int RECENT = 4096;

  private final Map<Cell, PastValues> cells = new HashMap<>(0);
  private final Map<RowRef, PastRow> rows = new HashMap<>(0);
  private int most = RECENT;

  /** What history has in a cell just before a position. */
  Value before(RowRef row, int cell, Position position, PastValues.Basis basis) {
    PastRow whole = rows.get(row);
    if (whole != null && whole.covers(position)) {
      return whole.cells().get(cell);
    }
    var key = new Cell(row, cell);
    PastValues known = cells.get(key);
    if (known == null) {
      if (size() >= most) {
        trim();
      }
      whole = PastRow.find(row, position, basis);
      if (whole != null) {
        rows.put(row, whole);
        return whole.cells().get(cell);
      }
      known = new PastValues(row, cell);
      cells.put(key, known);
    }
    return known.before(position, basis);
  }

  void trim() {
    rows.clear();
    cells.values().removeIf(past -> !past.isDear());
    most = RECENT + 2 * cells.size();
  }

  int size() {
    return cells.size() + rows.size();
  }
}
