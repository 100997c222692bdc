package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition's rows as far as the replay has come. */
final class Rows {
  private static final int MOST_RECENT = 4096;

  /** Of all partitions together, since decoded rows are large. */
  private static final int ALL_RECENT = 1 << 20;

  /** A row with more text than this is held only in its encoded form. */
  private static final int RECENT_CHARS = 1024;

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
    private boolean large;

    private Recent(RowRef row) {
      this.row = row;
      this.key = Keys.of(row);
    }
  }

  private final Deployment service;
  private final SpillMap encoded;
  private final @Nullable Recent[] recent;
  private final ScannableKeys scannable;

  Rows(Deployment service, Scratch scratch, int partitions) {
    long memoryBytes = scratch.rowBytes() / partitions;
    int most = Math.clamp(ALL_RECENT / partitions, 1, MOST_RECENT);
    this.service = service;
    encoded = new SpillMap(scratch, memoryBytes / 2);
    scannable = new ScannableKeys(scratch, memoryBytes / 4);
    recent = new Recent[Integer.highestOneBit(Math.clamp(memoryBytes / 4 / RECENT_CHARS, 1, most))];
  }

  Cells get(RowRef row) {
    Recent entry = load(row);
    dropIfLarge(entry);
    return entry.cells;
  }

  void put(RowRef row, Cells cells) {
    Recent entry = load(row);
    if (entry.cells.exists() != cells.exists() && service.table(row.table()).isScannable()) {
      if (cells.exists()) {
        scannable.add(row);
      } else {
        scannable.remove(row);
      }
    }
    entry.cells = cells;
    entry.changed = true;
    entry.large = cells.chars() > RECENT_CHARS;
    dropIfLarge(entry);
  }

  /** The first keys with {@code from <= key < to}. */
  List<String> keys(int table, String from, String to, int most) {
    return scannable.between(table, from, to, most);
  }

  boolean stillShows(Reads.Scan scan) {
    return keys(scan.table(), scan.from(), scan.to(), scan.keys().size() + 1).equals(scan.keys());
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

  private int slotOf(RowRef row) {
    return ((row.hashCode() * 0x9E3779B9) >>> 16) & (recent.length - 1);
  }

  private void dropIfLarge(Recent entry) {
    if (entry.large) {
      save(entry);
      recent[slotOf(entry.row)] = null;
    }
  }

  private Recent load(RowRef row) {
    int slot = slotOf(row);
    Recent entry = recent[slot];
    if (entry == null || !entry.row.equals(row)) {
      save(entry);
      entry = new Recent(row);
      entry.cells = decode(encoded.get(entry.key));
      entry.large = entry.cells.chars() > RECENT_CHARS;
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
}
