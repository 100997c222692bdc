package dev.unpick.core.exec;

import dev.unpick.model.Deployment;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.sdk.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of any partition, at a read point. */
final class LookedUpRow extends ReadRow {
  private final int partition;
  private @Nullable Position point;

  LookedUpRow(Execution execution, Deployment owner, Table table, RowRef row, int partition) {
    super(execution, owner, table, row);
    this.partition = partition;
  }

  @Override
  Value fetch(int cell) {
    return execution.ask(
        source -> {
          if (point == null) {
            point = source.readPoint(partition, row);
          }
          return source.remote(partition, row, point, cell);
        });
  }

  void addTo(List<Reads.Remote> remotes) {
    if (point != null && readMask != 0) {
      remotes.add(new Reads.Remote(partition, row, point, readMask, readValues(), false));
    }
  }
}
