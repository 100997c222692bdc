package dev.unpick.lab.protocol;

import static dev.unpick.lab.protocol.Shelves.PAGE_CHARS;
import static dev.unpick.lab.protocol.Shelves.book;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Schema;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It takes a store on disk, since one in memory shares its rows' bytes with whoever keeps them. */
final class ScanHeapTest {
  private static final int BOOKS = 200;

  private final Catalog catalog = Shelves.catalog();
  private final int table = catalog.ofPartition(1).tableNumberOrThrow(Shelves.BOOK.name());

  /** A partition keeps them, so they must not be collected before the heap is weighed. */
  private final List<Rows> opened = new ArrayList<>();

  @Test
  void aHandlerThatCountsLargeRowsDoesNotHoldThemAll(@TempDir Path folder) {
    try (var store = DiskStore.open(folder, StoreOptions.ofMemory(4 << 20))) {
      var page = Cells.of(Value.Flag.TRUE, new Value.Text("x".repeat(PAGE_CHARS)));
      var writer = new Staging(store, 1, 2048);
      Rows written = rowsOf(writer);
      for (int number = 0; number < BOOKS; number++) {
        written.put(new RowRef(table, book("big", number)), page);
      }
      store.apply(Objects.requireNonNull(writer.seal()));
      Rows rows = rowsOf(new Staging(store, 2, 2048));
      long before = liveBytes();

      var keys = rows.keys(table, book("big", 0), book("big", BOOKS), BOOKS);
      assertThat(keys).hasSize(BOOKS).allMatch(key -> rows.get(new RowRef(table, key)).exists());

      assertThat(liveBytes() - before).isLessThan(BOOKS * PAGE_CHARS / 4);
    }
  }

  private Rows rowsOf(Staging staging) {
    opened.add(new Rows(staging, new Schema(staging, catalog, 1, new Clock(staging))));
    return opened.getLast();
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
