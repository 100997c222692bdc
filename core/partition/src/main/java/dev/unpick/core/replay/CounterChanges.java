package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much more or less some drafts add to each counter field than history does. */
public final class CounterChanges {
  public record Counter(int table, int cell) {}

  private final Map<Counter, Sum> sums = new HashMap<>();

  /** What a draft's count changes by when another run is published beneath it. */
  public static CounterChanges ofRebasing(@Nullable Revision draft, Run before, Run after) {
    var changes = new CounterChanges();
    changes.count(before, draft, true);
    changes.count(after, draft, false);
    return changes;
  }

  /** Counts a draft, or takes it out again. */
  void count(Run published, @Nullable Revision draft, boolean isRetracted) {
    if (draft == null) {
      return;
    }
    for (Write write : draft.run().writes()) {
      if (!write.dormant()) {
        count(write.row(), published.write(write.row()), write, isRetracted);
      }
    }
    for (Write write : published.writes()) {
      if (write.addMask() != 0 && !write.dormant() && draft.run().write(write.row()) == null) {
        count(write.row(), write, null, isRetracted);
      }
    }
  }

  private void count(
      RowRef row, @Nullable Write before, @Nullable Write after, boolean isRetracted) {
    long cells = (before == null ? 0 : before.addMask()) | (after == null ? 0 : after.addMask());
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      long old = added(before, cell);
      long now = added(after, cell);
      if (old != now) {
        Sum change = Sum.of(BigDecimal.valueOf(now).subtract(BigDecimal.valueOf(old)));
        sums.merge(
            new Counter(row.table(), cell), isRetracted ? change.retracted() : change, Sum::plus);
      }
    }
  }

  private static long added(@Nullable Write write, int cell) {
    return write != null && Cells.has(write.addMask(), cell) ? write.values().get(cell).count() : 0;
  }

  public Map<Counter, Sum> sums() {
    return sums;
  }
}
