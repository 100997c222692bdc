package dev.unpick.core.replay;

import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A draft's {@link ScanIndex} for each table that its replays have scanned. */
public final class DraftScans {
  private final Map<Integer, ScanIndex> byTable = new HashMap<>(0);

  ScanIndex of(int table, Position position, Supplier<ScanIndex> fresh) {
    return byTable.compute(
        table, (_, known) -> known != null && known.serves(position) ? known : fresh.get());
  }

  int size() {
    return byTable.isEmpty() ? 0 : byTable.values().stream().mapToInt(ScanIndex::size).sum();
  }

  /** Whether one has passed more keys than this, which a new draft's would pass again. */
  public boolean havePassed(int keys) {
    return !byTable.isEmpty() && byTable.values().stream().anyMatch(it -> it.lookCount() > keys);
  }

  /** No visit is expected before a position any more. */
  public void settle(Position position) {
    byTable.values().forEach(index -> index.settle(position));
  }

  /** Live actions have inserted or deleted rows since the last job. Null if they are not known. */
  public void catchUp(@Nullable List<ScanIndex.Replaced> replaced) {
    if (replaced == null) {
      byTable.clear();
      return;
    }
    for (ScanIndex.Replaced each : replaced) {
      ScanIndex index = byTable.get(each.row().table());
      if (index != null) {
        index.changesAt(each.position(), each.row().key());
      }
    }
  }

  void redrafted(RowRef row, long cells) {
    ScanIndex index = Cells.has(cells, 0) && !byTable.isEmpty() ? byTable.get(row.table()) : null;
    if (index != null && !Terms.isRange(row)) {
      index.redrafted(row.key());
    }
  }

  void spilled() {
    byTable.values().forEach(ScanIndex::spilled);
  }
}
