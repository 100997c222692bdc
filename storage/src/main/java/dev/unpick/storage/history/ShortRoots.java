package dev.unpick.storage.history;

import dev.unpick.storage.file.Hashing;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadCache} for the roots that have only a few postings, as most do. A repair replaces
 * them all between two collections, so they are kept without objects. Any thread may use it: a
 * slot's version is odd while it is written, and a race costs only a miss.
 */
final class ShortRoots {
  private static final int MOST_POSTINGS = 4;

  // The words of a slot. A clock value and a mask follow for each posting.
  private static final int VERSION = 0;
  private static final int RUN = 1;
  private static final int KEY = 2;
  private static final int SIZE = 3;
  private static final int POSTINGS = 4;
  private static final int WORDS = POSTINGS + 2 * MOST_POSTINGS;

  private final int slots;

  /** Null until the first is put. */
  private volatile @Nullable AtomicLongArray words;

  ShortRoots(long bytes) {
    slots = (int) (bytes / Long.BYTES / WORDS) + 1;
  }

  static boolean fits(Node root) {
    return root.level() == 0 && root.clocks().length <= MOST_POSTINGS;
  }

  /** No run has the id 0. */
  @Nullable Node get(long run, long key) {
    AtomicLongArray all = words;
    if (all == null) {
      return null;
    }
    int at = slotOf(run, key);
    long version = all.get(at + VERSION);
    if (version % 2 != 0 || all.get(at + RUN) != run || all.get(at + KEY) != key) {
      return null;
    }
    var clocks = new long[(int) all.get(at + SIZE)];
    var masks = new long[clocks.length];
    for (int index = 0; index < clocks.length; index++) {
      clocks[index] = all.get(at + POSTINGS + 2 * index);
      masks[index] = all.get(at + POSTINGS + 2 * index + 1);
    }
    return all.get(at + VERSION) == version ? new Node(0, clocks, masks, Node.NO_ENTRIES) : null;
  }

  void put(long run, long key, Node root) {
    AtomicLongArray all = words;
    if (all == null) {
      all = new AtomicLongArray(slots * WORDS);
      words = all;
    }
    int at = slotOf(run, key);
    long version = all.get(at + VERSION);
    if (version % 2 != 0 || !all.compareAndSet(at + VERSION, version, version + 1)) {
      return;
    }
    all.setRelease(at + RUN, run);
    all.setRelease(at + KEY, key);
    all.setRelease(at + SIZE, root.clocks().length);
    for (int index = 0; index < root.clocks().length; index++) {
      all.setRelease(at + POSTINGS + 2 * index, root.clocks()[index]);
      all.setRelease(at + POSTINGS + 2 * index + 1, root.masks()[index]);
    }
    all.setRelease(at + VERSION, version + 2);
  }

  private int slotOf(long run, long key) {
    return WORDS * Hashing.place(Hashing.mix(key + run), slots);
  }
}
