package dev.unpick.core.partition;

import dev.unpick.model.Hashes;
import dev.unpick.model.RowRef;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest number that each row of other partitions has been given, in bounded room. A row may
 * show that of another, but never less than its own, and never more than the highest of its table.
 */
final class RowMarks {
  private static final int SLOTS = 1 << 14;

  private final Map<Long, Long> tables = new HashMap<>();
  private long[] slots = {};

  void raise(long table, RowRef row, long mark) {
    slots = slots.length == 0 ? new long[SLOTS] : slots;
    int slot = slot(table, row);
    slots[slot] = Math.max(slots[slot], mark);
    tables.merge(table, mark, Math::max);
  }

  long of(long table, RowRef row) {
    Long highest = tables.get(table);
    return highest == null ? 0 : Math.min(highest, slots[slot(table, row)]);
  }

  private static int slot(long table, RowRef row) {
    return Math.floorMod(Hashes.of(table, row.key().hashCode()), SLOTS);
  }
}
