package dev.unpick.storage.values;

import dev.unpick.storage.file.Hashing;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Rules out keys that RocksDB cannot hold, at the price of one cache miss instead of a native call.
 * It knows which spaces are empty there, and has a Bloom filter for the latest repairs' spaces,
 * where most reads miss.
 *
 * <p>Only the flushing thread changes it. A reader asks only about keys that no unflushed
 * generation has, so the bits that it depends on were set before a flush that it saw complete.
 */
final class StoredKeys {
  private static final int FIRST_REPAIR_SPACE = 32;
  private static final int MAX_FILTERS = 2;

  /** The filter that rules nothing out. */
  private static final long[] ANY_KEY = {-1};

  private final Map<Integer, long[]> filters = new ConcurrentHashMap<>();
  private final ArrayDeque<Integer> filteredSpaces = new ArrayDeque<>();
  private int filterWords;

  StoredKeys(long budgetBytes) {
    resize(budgetBytes);
  }

  void resize(long budgetBytes) {
    filterWords = (int) (budgetBytes / MAX_FILTERS / Long.BYTES) + 1;
  }

  boolean isEmpty(int space) {
    return !filters.containsKey(space);
  }

  boolean mayHold(int space, long hash) {
    long[] filter = filters.get(space);
    return filter != null && Hashing.mayContain(filter, hash);
  }

  /** Whether a key that it may hold is likely to be there. For the flushing thread. */
  boolean isFiltered(int space) {
    return filteredSpaces.contains(space);
  }

  void addUnknownKeys(int space) {
    filters.put(space, ANY_KEY);
  }

  void add(int space, long hash) {
    long[] filter = filters.get(space);
    if (filter == null) {
      filter = space < FIRST_REPAIR_SPACE ? ANY_KEY : newFilter(space);
      filters.put(space, filter);
    }
    if (!Hashing.mayContain(filter, hash)) {
      filter[Hashing.place(hash, filter.length)] |= Hashing.filterBits(hash);
    }
  }

  void clear(int space) {
    filters.remove(space);
    filteredSpaces.remove(space);
  }

  private long[] newFilter(int space) {
    if (filteredSpaces.size() == MAX_FILTERS) {
      addUnknownKeys(filteredSpaces.remove());
    }
    filteredSpaces.add(space);
    return new long[filterWords];
  }
}
