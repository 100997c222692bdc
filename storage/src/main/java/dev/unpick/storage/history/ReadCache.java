package dev.unpick.storage.history;

import dev.unpick.storage.file.Hashing;
import org.jspecify.annotations.Nullable;

/** Recently decoded pieces of files, for one thread. Each key has one slot, which others share. */
final class ReadCache<T> {
  private final long[] keys;
  private final @Nullable Object[] values;

  ReadCache(int slots) {
    keys = new long[2 * slots];
    values = new Object[slots];
  }

  @SuppressWarnings("unchecked")
  @Nullable T get(long owner, long key) {
    int slot = slot(owner, key);
    return keys[2 * slot] == owner && keys[2 * slot + 1] == key ? (T) values[slot] : null;
  }

  void put(long owner, long key, T value) {
    int slot = slot(owner, key);
    keys[2 * slot] = owner;
    keys[2 * slot + 1] = key;
    values[slot] = value;
  }

  private int slot(long owner, long key) {
    return Hashing.place(Hashing.mix(key + owner), values.length);
  }
}
