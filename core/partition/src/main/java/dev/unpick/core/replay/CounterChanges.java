package dev.unpick.core.replay;

import dev.unpick.core.history.Schema;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Sum;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How one job changes the sums by which a repair moves each counter field. A row's counter moves by
 * its draft's last difference from history, whether adds, sets or a deletion have made that.
 */
public final class CounterChanges {
  public record Counter(int table, int cell) {}

  private record Cell(RowRef row, int cell) {}

  private final Map<Counter, Sum> sums = new HashMap<>();

  /** The moves that were counted for the counters of the key that is being drafted. */
  private final Map<Cell, Long> counted = new HashMap<>();

  /** Call it before some steps are put into a key's draft, or taken out. */
  void beforeChange(KeyDraft draft, List<Step> steps, Schema schema) {
    for (Step step : steps) {
      if (step.cell() > 0 && schema.isCounter(step.row().table(), step.cell())) {
        counted.computeIfAbsent(new Cell(step.row(), step.cell()), it -> moveOf(draft, it));
      }
    }
  }

  /** Call it after a key's visits, and before the next key's. */
  void recount(KeyDraft draft) {
    counted.forEach(
        (cell, old) -> {
          long now = moveOf(draft, cell);
          if (old != now) {
            Sum change = sumOf(now).plus(sumOf(old).retracted());
            sums.merge(new Counter(cell.row.table(), cell.cell), change, Sum::plus);
          }
        });
    counted.clear();
  }

  private static long moveOf(KeyDraft draft, Cell cell) {
    Chain chain = draft.changed(cell.row, cell.cell);
    return chain == null ? 0 : chain.shiftBefore(Position.END);
  }

  private static Sum sumOf(long move) {
    return Sum.of(BigDecimal.valueOf(move));
  }

  public Map<Counter, Sum> sums() {
    return sums;
  }
}
