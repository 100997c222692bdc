package dev.unpick.storage.values;

import dev.unpick.storage.file.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Short values that one thread has read from RocksDB for another. Each key has one slot, which
 * others share. It needs no lock: a read is immutable, so a race costs only a miss.
 */
final class ReadsAhead {
  private static final int MOST_BYTES = 512;
  private static final int USUAL_BYTES = 160;

  private final int capacity;

  /** Empty until it is needed, which in most stores is never. */
  private volatile @Nullable Read[] slots = {};

  /** What a key held once the generation with a number had begun, or at some time since. */
  @SuppressWarnings("ArrayRecordComponent")
  record Read(int space, byte[] key, byte @Nullable [] value, long generation) {}

  ReadsAhead(long bytes) {
    capacity = (int) (bytes / USUAL_BYTES) + 1;
  }

  @Nullable Read get(int space, byte[] key, long hash) {
    @Nullable Read[] known = slots;
    Read read = known.length == 0 ? null : known[Hashing.place(hash, capacity)];
    return read != null && read.space == space && Arrays.equals(read.key, key) ? read : null;
  }

  void put(int space, byte[] key, long hash, byte @Nullable [] value, long generation) {
    if (key.length + (value == null ? 0 : value.length) <= MOST_BYTES) {
      if (slots.length == 0) {
        slots = new Read[capacity];
      }
      slots[Hashing.place(hash, capacity)] = new Read(space, key, value, generation);
    }
  }
}
