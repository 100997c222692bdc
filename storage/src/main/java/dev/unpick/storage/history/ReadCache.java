package dev.unpick.storage.history;

import dev.unpick.storage.file.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Recently decoded pieces of files. Each key has one slot, which others share. Any thread may use
 * it without a lock: an entry is immutable, so a race costs only a miss.
 */
final class ReadCache<T> {
  private final @Nullable Entry<T>[] slots;

  private record Entry<T>(long owner, long key, T value) {}

  @SuppressWarnings("unchecked")
  ReadCache(int slots) {
    this.slots = (Entry<T>[]) new Entry<?>[slots];
  }

  @Nullable T get(long owner, long key) {
    Entry<T> entry = slots[slot(owner, key)];
    return entry != null && entry.owner == owner && entry.key == key ? entry.value : null;
  }

  /** The value must never change. */
  void put(long owner, long key, T value) {
    slots[slot(owner, key)] = new Entry<>(owner, key, value);
  }

  private int slot(long owner, long key) {
    return Hashing.place(Hashing.mix(key + owner), slots.length);
  }
}
