package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a large key's draft that lies in its epoch's space: an entry under each position, the
 * chains under each row, and the earlier pages of long chains. The key's segments come on top of
 * it. It changes only when a job's result is merged, and no job has the key until that is
 * committed.
 *
 * @param number unique in the epoch, so that a key's next draft finds nothing of this one
 * @param lastEntry no entry is later
 * @param lastPage the highest number that a page has had
 */
public record Spill(int space, long number, Position lastEntry, long lastPage) {
  static final Codec<Spill> CODEC =
      new Codec<>(
          (out, s) -> out.number(s.space).number(s.number).position(s.lastEntry).number(s.lastPage),
          in -> new Spill(in.count(), in.number(), in.position(), in.number()));

  private static final int ENTRIES = 0;
  private static final int ROWS = 1;
  private static final int PAGES = 2;
  private static final int PREFIX_BYTES = 2 + Long.BYTES;
  private static final int SCAN_PAGE = 128;

  /** What a job has spilled: changes to the store, and one segment in place of those it had. */
  public record Written(Segment base, List<Batch.Put> puts) {}

  byte[] entryKey(Position position) {
    return key(ENTRIES, Keys.of(position));
  }

  byte[] rowKey(RowRef row) {
    return key(ROWS, Keys.of(row));
  }

  byte[] pageKey(long page) {
    return key(PAGES, Keys.of(page));
  }

  private byte[] key(int kind, byte[] rest) {
    return ByteBuffer.allocate(PREFIX_BYTES + rest.length)
        .put((byte) Tables.Epoch.SPILLS)
        .putLong(number)
        .put((byte) kind)
        .put(rest)
        .array();
  }

  static Position positionOf(Store.Entry entry) {
    return Keys.position(Arrays.copyOfRange(entry.key(), PREFIX_BYTES, entry.key().length));
  }

  static RowRef rowOf(Store.Entry entry) {
    return Keys.row(Arrays.copyOfRange(entry.key(), PREFIX_BYTES, entry.key().length));
  }

  Iterator<Store.Entry> entriesAfter(Position position, StoreReader store) {
    return position.isBefore(lastEntry)
        ? store.entries(space, entryKey(position.successor()), key(ROWS, new byte[0]), SCAN_PAGE)
        : Collections.emptyIterator();
  }

  Iterator<Store.Entry> rowsFrom(RowRef row, StoreReader store) {
    return store.entries(space, rowKey(row), key(PAGES, new byte[0]), SCAN_PAGE);
  }

  /** Null unless the row is there. */
  public Segment.@Nullable RowMark mark(RowRef row, StoreReader store) {
    byte[] bytes = store.get(space, rowKey(row));
    return bytes == null ? null : DraftRow.readMark(row, new Decoder(bytes));
  }

  /** A page of the rows of a table, with {@code from <= key < to}. */
  List<Store.Entry> rows(int table, String from, String to, Quota quota, StoreReader store) {
    return store.scan(space, rowKey(new RowRef(table, from)), rowKey(new RowRef(table, to)), quota);
  }
}
