package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import java.util.List;

/** Finds a term's next posting in a store's runs. */
final class RunSearch {
  /** A search that passes fewer closed runs is not worth remembering. A write's passes none. */
  private static final int REMEMBERED_RUNS = 3;

  /** No posting with a mask lies above one clock value and up to another. That stays true. */
  record Gap(long afterClock, long lastClock) {}

  private RunSearch() {}

  /**
   * A busy row is in every slice, and a repair asks again and again for its next write of a kind
   * that it never gets. One cached gap then does for a cached root of each run.
   */
  static long next(List<IndexRun> runs, long key, long mask, long afterClock, Lookups lookups) {
    int first = FileSet.firstReaching(runs, afterClock);
    boolean inClosed = first < runs.size() && runs.get(first).part.slice().closed();
    Gap known = inClosed ? lookups.caches.gaps.get(mask, key) : null;
    long after = afterClock;
    if (known != null && known.afterClock <= afterClock && afterClock < known.lastClock) {
      after = known.lastClock;
      first = FileSet.firstReaching(runs, after);
    }
    long found = Store.NONE;
    long passedThrough = after;
    int passed = 0;
    for (int index = first; index < runs.size() && found == Store.NONE; index++) {
      Part part = runs.get(index).part;
      if (part.lastClock() > after) {
        found = runs.get(index).next(key, mask, after, lookups);
        if (found == Store.NONE && part.slice().closed()) {
          passedThrough = part.lastClock();
          passed++;
        }
      }
    }
    if (passed >= REMEMBERED_RUNS) {
      lookups.caches.gaps.put(mask, key, new Gap(afterClock, passedThrough));
    }
    return found;
  }
}
