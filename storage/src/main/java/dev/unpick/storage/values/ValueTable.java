package dev.unpick.storage.values;

import dev.unpick.storage.file.BytePages;
import dev.unpick.storage.file.Bytes;
import dev.unpick.storage.file.Hashing;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from keys to a value or its absence, without an object for each entry.
 *
 * <pre>
 * entry = key length (4), room for the value (4), value length or -1 (4), flags (1), key, value
 * slot  = high half of the key's hash, address of the entry plus one
 * </pre>
 */
final class ValueTable {
  static final int MISSING = -1;

  private static final int ROOM = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int FLAGS = 12;
  private static final int HEADER = 13;
  private static final int ABSENT = -1;
  private static final long HASH_BITS = -1L << Integer.SIZE;

  private final BytePages pages;
  private long[] slots = new long[64];
  private int size;

  ValueTable(BytePages.Pool pool) {
    pages = new BytePages(pool);
  }

  /** It must not be used again. */
  void release() {
    pages.release();
  }

  /** The address of a key's entry, or {@link #MISSING}. */
  int find(byte[] key, long hash) {
    return (int) slots[slotOf(key, hash)] - 1;
  }

  /** Sets a value, keeping the entry's flags, and returns the entry's address. */
  int put(byte[] key, long hash, byte @Nullable [] value) {
    int slot = slotOf(key, hash);
    int entry = (int) slots[slot] - 1;
    int length = value == null ? 0 : value.length;
    if (entry == MISSING) {
      entry = allocate(key, length, 0);
      size++;
    } else if (field(entry, ROOM) < length) {
      // A value that has grown once is likely to grow again.
      entry = allocate(key, length + length / 4, flags(entry));
    }
    slots[slot] = (hash & HASH_BITS) | (entry + 1);
    byte[] page = pages.page(entry);
    int offset = BytePages.offset(entry);
    Bytes.setInt(page, offset + VALUE_LENGTH, value == null ? ABSENT : length);
    if (value != null) {
      System.arraycopy(value, 0, page, offset + HEADER + key.length, length);
    }
    if (2 * size > slots.length) {
      grow();
    }
    return entry;
  }

  /** The key stays readable at an address that its entry has moved from. */
  byte[] key(int entry) {
    int start = BytePages.offset(entry) + HEADER;
    return Arrays.copyOfRange(pages.page(entry), start, start + field(entry, 0));
  }

  int compareKey(int entry, byte[] key) {
    int start = BytePages.offset(entry) + HEADER;
    return Arrays.compareUnsigned(
        pages.page(entry), start, start + field(entry, 0), key, 0, key.length);
  }

  byte @Nullable [] value(int entry) {
    int length = field(entry, VALUE_LENGTH);
    int start = BytePages.offset(entry) + HEADER + field(entry, 0);
    return length == ABSENT ? null : Arrays.copyOfRange(pages.page(entry), start, start + length);
  }

  int flags(int entry) {
    return pages.page(entry)[BytePages.offset(entry) + FLAGS];
  }

  void setFlags(int entry, int flags) {
    pages.page(entry)[BytePages.offset(entry) + FLAGS] = (byte) flags;
  }

  void forEachEntry(IntConsumer action) {
    for (long slot : slots) {
      if (slot != 0) {
        action.accept((int) slot - 1);
      }
    }
  }

  long bytes() {
    return pages.bytes() + (long) slots.length * Long.BYTES;
  }

  private int field(int entry, int position) {
    return Bytes.getInt(pages.page(entry), BytePages.offset(entry) + position);
  }

  private int slotOf(byte[] key, long hash) {
    int slot = Hashing.place(hash, slots.length);
    while (slots[slot] != 0
        && (((slots[slot] ^ hash) & HASH_BITS) != 0
            || compareKey((int) slots[slot] - 1, key) != 0)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int allocate(byte[] key, int room, int flags) {
    int entry = pages.allocate(HEADER + key.length + room);
    byte[] page = pages.page(entry);
    int offset = BytePages.offset(entry);
    Bytes.setInt(page, offset, key.length);
    Bytes.setInt(page, offset + ROOM, room);
    page[offset + FLAGS] = (byte) flags;
    System.arraycopy(key, 0, page, offset + HEADER, key.length);
    return entry;
  }

  private void grow() {
    long[] larger = new long[2 * slots.length];
    for (long moved : slots) {
      if (moved != 0) {
        int slot = Hashing.place(moved, larger.length);
        while (larger[slot] != 0) {
          slot = (slot + 1) & (larger.length - 1);
        }
        larger[slot] = moved;
      }
    }
    slots = larger;
  }
}
