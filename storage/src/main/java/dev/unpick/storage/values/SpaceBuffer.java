package dev.unpick.storage.values;

import dev.unpick.model.Quota;
import dev.unpick.storage.file.BytePages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Generation} knows about one space: entries, on top of a cleared range.
 *
 * <p>Few spaces are ever scanned, and only on a leader. So keys are not kept in order: each scan or
 * partial clear sorts a bounded number of them, and searches the rest one by one.
 */
final class SpaceBuffer {
  /** The entry has to be written. Other entries only cache what is known already. */
  private static final int DIRTY = 1;

  /** The key is in {@link #sorted} or {@link #unsorted}. */
  private static final int LISTED = 2;

  private static final int MAX_SORTED_PER_CALL = 2048;
  private static final int BYTES_PER_SORTED_KEY = 80;

  /** A key and its value, or null if it is deleted. */
  @SuppressWarnings("ArrayRecordComponent")
  record Change(byte[] key, byte @Nullable [] value) {}

  final ValueTable table;

  /** Whether the whole space was cleared before any of the entries was put. */
  final boolean clearedWhole;

  private byte[] clearedBelow = Keys.LEAST;

  // The flushing thread uses neither of these, so the owner may sort a frozen buffer.
  private final TreeSet<byte[]> sorted = new TreeSet<>(Keys.ORDER);
  private int[] unsorted = new int[32];
  private int unsortedCount;

  SpaceBuffer(BytePages.Pool pool, boolean clearedWhole) {
    this.table = new ValueTable(pool);
    this.clearedWhole = clearedWhole;
  }

  void put(byte[] key, long hash, byte @Nullable [] value, boolean dirty) {
    int entry = table.put(key, hash, value);
    if ((table.flags(entry) & LISTED) == 0) {
      if (unsortedCount == unsorted.length) {
        unsorted = Arrays.copyOf(unsorted, 2 * unsortedCount);
      }
      unsorted[unsortedCount++] = entry;
    }
    table.setFlags(entry, dirty ? LISTED | DIRTY : LISTED);
  }

  void clearBelow(byte[] bound) {
    sortSome();
    while (!sorted.isEmpty() && Keys.isBelow(sorted.first(), bound)) {
      forget(sorted.removeFirst());
    }
    int kept = 0;
    for (int index = 0; index < unsortedCount; index++) {
      if (table.compareKey(unsorted[index], bound) < 0) {
        forget(table.key(unsorted[index]));
      } else {
        unsorted[kept++] = unsorted[index];
      }
    }
    unsortedCount = kept;
    clearedBelow = Keys.max(clearedBelow, bound);
  }

  byte[] clearedBelow() {
    return clearedBelow;
  }

  /** Whether older values of this key are void. */
  boolean hides(byte[] key) {
    return clearedWhole || Keys.isBelow(key, clearedBelow);
  }

  /** The first entries of a range, deletions included. */
  synchronized List<Change> page(byte[] from, byte @Nullable [] to, Quota quota) {
    sortSome();
    int limit = quota.itemsLeft();
    var keys = new TreeSet<>(Keys.ORDER);
    for (byte[] key : sorted.tailSet(from, true)) {
      if (keys.size() == limit || (to != null && !Keys.isBelow(key, to))) {
        break;
      }
      keys.add(key);
    }
    byte[] bound = keys.size() == limit ? keys.last() : to;
    for (int index = 0; index < unsortedCount; index++) {
      int entry = unsorted[index];
      if ((bound == null || table.compareKey(entry, bound) < 0)
          && table.compareKey(entry, from) >= 0) {
        keys.add(table.key(entry));
        if (keys.size() > limit) {
          keys.removeLast();
          bound = keys.last();
        }
      }
    }
    var page = new ArrayList<Change>(keys.size());
    while (!keys.isEmpty() && !quota.isSpent()) {
      byte[] key = keys.removeFirst();
      byte[] value = table.value(table.find(key, Keys.hash(key)));
      page.add(new Change(key, value));
      quota.spend(key.length + (value == null ? 0 : value.length));
    }
    return page;
  }

  /** The keys that have to be written, in order, each with the address of its entry. */
  List<DirtyKey> dirtyKeys() {
    var keys = new ArrayList<DirtyKey>();
    table.forEachEntry(
        entry -> {
          if ((table.flags(entry) & DIRTY) != 0) {
            keys.add(new DirtyKey(table.key(entry), entry));
          }
        });
    return Keys.sorted(keys, DirtyKey::key);
  }

  long bytes() {
    return table.bytes()
        + (long) unsorted.length * Integer.BYTES
        + (long) sorted.size() * BYTES_PER_SORTED_KEY;
  }

  /** The cleared range stands for the deletion, so the entry is neither written nor listed. */
  private void forget(byte[] key) {
    table.setFlags(table.put(key, Keys.hash(key), null), 0);
  }

  private void sortSome() {
    int count = Math.min(unsortedCount, MAX_SORTED_PER_CALL);
    for (int index = 0; index < count; index++) {
      sorted.add(table.key(unsorted[index]));
    }
    unsortedCount -= count;
    System.arraycopy(unsorted, count, unsorted, 0, unsortedCount);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record DirtyKey(byte[] key, int entry) {}
}
