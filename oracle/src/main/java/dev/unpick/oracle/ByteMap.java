package dev.unpick.oracle;

import dev.unpick.model.Hashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash map from bytes to bytes that holds no object per entry, so that tens of millions of rows
 * cost the collector nothing. An entry is (key length, value length, room, key, value).
 */
final class ByteMap {
  private static final int HEADER = 3 * Integer.BYTES;
  private static final int FIRST_CHUNK = 1 << 12;
  private static final int LARGEST_CHUNK = 1 << 20;

  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** Pairs of a key's hash, and its chunk's number from 1 with its offset there. */
  private long[] slots = new long[64];

  private int size;
  private long chunkBytes;

  /** How much of the heap it fills. */
  long bytes() {
    return chunkBytes + (long) Long.BYTES * slots.length;
  }

  byte @Nullable [] get(byte[] key) {
    long address = slots[find(key, hash(key)) + 1];
    return address == 0 ? null : valueAt(address);
  }

  void put(byte[] key, byte[] value) {
    long hash = hash(key);
    int slot = find(key, hash);
    long address = slots[slot + 1];
    int at = (int) address;
    if (address != 0 && chunk(address).getInt(at + 2 * Integer.BYTES) >= value.length) {
      chunk(address).putInt(at + Integer.BYTES, value.length).put(at + HEADER + key.length, value);
      return;
    }
    slots[slot] = hash;
    // A value that has outgrown its room is likely to again.
    slots[slot + 1] = append(key, value, address == 0 ? value.length : value.length * 3 / 2);
    if (address == 0 && ++size > slots.length / 3) {
      grow();
    }
  }

  void forEach(BiConsumer<byte[], byte[]> visitor) {
    for (int slot = 0; slot < slots.length; slot += 2) {
      long address = slots[slot + 1];
      if (address != 0) {
        var key = new byte[chunk(address).getInt((int) address)];
        chunk(address).get((int) address + HEADER, key);
        visitor.accept(key, valueAt(address));
      }
    }
  }

  private static long hash(byte[] key) {
    long hash = 0;
    for (byte next : key) {
      hash = hash * 0x100000001B3L + next;
    }
    return Hashes.of(hash, key.length);
  }

  /** The slot that holds the key, or the empty one where it belongs. */
  private int find(byte[] key, long hash) {
    int mask = slots.length - 2;
    int slot = (int) hash & mask;
    while (slots[slot + 1] != 0 && (slots[slot] != hash || !holds(slots[slot + 1], key))) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }

  private boolean holds(long address, byte[] key) {
    ByteBuffer chunk = chunk(address);
    int from = chunk.arrayOffset() + (int) address + HEADER;
    int length = chunk.getInt((int) address);
    return Arrays.equals(chunk.array(), from, from + length, key, 0, key.length);
  }

  private ByteBuffer chunk(long address) {
    return chunks.get((int) (address >>> Integer.SIZE) - 1);
  }

  private byte[] valueAt(long address) {
    ByteBuffer chunk = chunk(address);
    int at = (int) address;
    var value = new byte[chunk.getInt(at + Integer.BYTES)];
    chunk.get(at + HEADER + chunk.getInt(at), value);
    return value;
  }

  private long append(byte[] key, byte[] value, int room) {
    int needed = HEADER + key.length + room;
    if (chunks.isEmpty() || chunks.getLast().remaining() < needed) {
      int usual = chunks.isEmpty() ? FIRST_CHUNK : 2 * chunks.getLast().capacity();
      chunks.add(ByteBuffer.allocate(Math.max(needed, Math.min(usual, LARGEST_CHUNK))));
      chunkBytes += chunks.getLast().capacity();
    }
    ByteBuffer chunk = chunks.getLast();
    int at = chunk.position();
    chunk.putInt(key.length).putInt(value.length).putInt(room).put(key).put(value);
    chunk.position(at + needed);
    return ((long) chunks.size() << Integer.SIZE) | at;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 2;
    for (int from = 0; from < old.length; from += 2) {
      if (old[from + 1] != 0) {
        int slot = (int) old[from] & mask;
        while (slots[slot + 1] != 0) {
          slot = (slot + 2) & mask;
        }
        slots[slot] = old[from];
        slots[slot + 1] = old[from + 1];
      }
    }
  }
}
