package dev.unpick.core.repair;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What has been worked out about the cells that were used last. */
final class CellCache<T> {
  private final int maxCells;
  private final Supplier<T> empty;
  private final LinkedHashMap<Cell, T> entries = new LinkedHashMap<>(16, 0.75f, true);

  CellCache(int maxCells, Supplier<T> empty) {
    this.maxCells = maxCells;
    this.empty = empty;
  }

  @Nullable T find(Cell cell) {
    return entries.isEmpty() ? null : entries.get(cell);
  }

  T findOrAdd(Cell cell) {
    T entry = entries.get(cell);
    if (entry == null) {
      entry = empty.get();
      entries.put(cell, entry);
      if (entries.size() > maxCells) {
        entries.pollFirstEntry();
      }
    }
    return entry;
  }

  void forEach(Consumer<T> visitor) {
    entries.values().forEach(visitor);
  }

  void forEach(RowRef row, long cells, Consumer<T> visitor) {
    for (long rest = entries.isEmpty() ? 0 : cells; rest != 0; rest &= rest - 1) {
      T entry = entries.get(new Cell(row, Cells.first(rest)));
      if (entry != null) {
        visitor.accept(entry);
      }
    }
  }
}
