package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One partition's rows as far as the replay has come. */
final class Rows {
  private static final int RECENT = 4096;
  private static final byte[] COMPARED = {};

  /** Hears of a stored row that differs from the replay's. */
  @FunctionalInterface
  interface Mismatch {
    void found(int partition, RowRef row, Cells stored, Cells right);
  }

  private static final class Recent {
    private final RowRef row;
    private final byte[] key;
    private Cells cells = Cells.EMPTY;
    private boolean changed;

    private Recent(RowRef row) {
      this.row = row;
      this.key = Keys.of(row);
    }
  }

  private final Deployment service;
  private final ByteMap encoded = new ByteMap();
  private final @Nullable Recent[] recent = new Recent[RECENT];

  /** The sorted keys of scannable tables, by table and partition key. */
  private final Map<RowRef, List<String>> scannable = new HashMap<>();

  Rows(Deployment service) {
    this.service = service;
  }

  Cells get(RowRef row) {
    return load(row).cells;
  }

  void put(RowRef row, Cells cells) {
    Recent entry = load(row);
    if (entry.cells.exists() != cells.exists() && service.table(row.table()).isScannable()) {
      List<String> keys =
          scannable.computeIfAbsent(family(row.table(), row.key()), _ -> new ArrayList<>(2));
      if (cells.exists()) {
        keys.add(rank(keys, row.key()), row.key());
      } else {
        keys.remove(rank(keys, row.key()));
      }
    }
    entry.cells = cells;
    entry.changed = true;
  }

  /** The keys with {@code from <= key < to}: a view, to be used before the next write. */
  List<String> keys(int table, String from, String to) {
    List<String> keys = scannable.getOrDefault(family(table, from), List.of());
    int first = rank(keys, from);
    return keys.subList(first, Math.max(first, rank(keys, to)));
  }

  /** Compares every row in both directions. These rows are of no further use afterwards. */
  void compareWith(Store store, int partition, Mismatch mismatch) {
    Arrays.stream(recent).forEach(this::save);
    store.forEach(
        Spaces.ROWS,
        entry -> {
          byte[] right = encoded.get(entry.key());
          if (!Arrays.equals(right, entry.value())) {
            mismatch.found(partition, Keys.row(entry.key()), decode(entry.value()), decode(right));
          }
          encoded.put(entry.key(), COMPARED);
        });
    encoded.forEach(
        (key, right) -> {
          if (right.length != COMPARED.length && decode(right).width() > 0) {
            mismatch.found(partition, Keys.row(key), Cells.EMPTY, decode(right));
          }
        });
  }

  private Recent load(RowRef row) {
    int slot = ((row.hashCode() * 0x9E3779B9) >>> 16) & (RECENT - 1);
    Recent entry = recent[slot];
    if (entry == null || !entry.row.equals(row)) {
      save(entry);
      entry = new Recent(row);
      entry.cells = decode(encoded.get(entry.key));
      recent[slot] = entry;
    }
    return entry;
  }

  private void save(@Nullable Recent entry) {
    if (entry != null && entry.changed) {
      encoded.put(entry.key, Codec.CELLS.encode(entry.cells));
    }
  }

  private static Cells decode(byte @Nullable [] bytes) {
    return bytes == null ? Cells.EMPTY : Codec.CELLS.decode(bytes);
  }

  private static RowRef family(int table, String key) {
    return new RowRef(table, RowRef.partitionKey(key));
  }

  /** How many of the sorted keys are below a key. */
  private static int rank(List<String> keys, String key) {
    int found = Collections.binarySearch(keys, key);
    return found < 0 ? -found - 1 : found;
  }
}
