package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Workers;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import org.junit.jupiter.api.Test;

final class RowsTest {
  private static final long MEMORY = 1 << 30;
  private static final RowRef TEA = new RowRef(0, "tea");

  private final Catalog catalog =
      new Catalog().add(Service.named("shop").tables(Table.of("shop", "items")).build(), 1);
  private final Parts parts =
      Parts.open(1, 1, catalog, Settings.defaults("test"), new MemoryStore(), Workers.INLINE);
  private final Rows rows = parts.rows();

  private void commit() {
    long batch = parts.staging().openBatch();
    parts.staging().store().apply(parts.staging().seal());
    parts.staging().committed(batch);
  }

  @Test
  void aJobsCopyOfARowHoldsUntilThatRowIsPut() {
    rows.put(TEA, Cells.of(Value.Flag.TRUE));
    commit();
    long since = rows.watch(MEMORY);
    rows.put(new RowRef(0, "jam"), Cells.of(Value.Flag.TRUE));
    assertThat(rows.isUnchanged(TEA, since)).isTrue();

    rows.put(TEA, Cells.EMPTY);

    assertThat(rows.isUnchanged(TEA, since)).isFalse();
    assertThat(rows.isUnchanged(TEA, rows.watch(MEMORY))).as("it is not committed").isFalse();
    commit();
    assertThat(rows.isUnchanged(TEA, since)).isFalse();
    assertThat(rows.isUnchanged(TEA, rows.watch(MEMORY))).isTrue();
  }
}
