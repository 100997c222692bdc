package dev.unpick.core.replay;

import dev.unpick.core.history.PastValues;
import dev.unpick.model.RowRef;
import java.util.HashMap;
import java.util.Map;

/**
 * The cells of one key whose published past has been looked into. A large key reads millions once,
 * so those that are quick to find again are let go now and then.
 */
final class PastCache {
  private static final int RECENT = 4096;

  private final Map<Cell, PastValues> cells = new HashMap<>(0);
  private int most = RECENT;

  PastValues of(RowRef row, int cell) {
    var key = new Cell(row, cell);
    PastValues known = cells.get(key);
    if (known == null) {
      if (cells.size() >= most) {
        trim();
      }
      known = new PastValues(row, cell);
      cells.put(key, known);
    }
    return known;
  }

  void trim() {
    cells.values().removeIf(past -> !past.isDear());
    most = RECENT + 2 * cells.size();
  }

  int size() {
    return cells.size();
  }
}
