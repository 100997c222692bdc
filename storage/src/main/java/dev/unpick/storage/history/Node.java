package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import java.util.function.LongFunction;

/**
 * A node of a tree ordered by clock. At level 0 its entries are postings. Higher up, an entry has
 * the first clock of a child, the union of the child's masks, and the pointer to it, so a search
 * passes over any subtree that has none of the bits that it wants.
 */
@SuppressWarnings("ArrayRecordComponent")
record Node(int level, long[] clocks, long[] masks, long[] pointers) {
  static final int MAX_ENTRIES = 64;
  static final long[] NO_ENTRIES = {};
  static final Node EMPTY = new Node(0, NO_ENTRIES, NO_ENTRIES, NO_ENTRIES);

  long next(long mask, long afterClock, LongFunction<Node> children) {
    int floor = Clocks.floor(clocks, clocks.length, afterClock);
    for (int index = level == 0 ? floor + 1 : Math.max(floor, 0); index < clocks.length; index++) {
      if ((masks[index] & mask) != 0) {
        long found =
            level == 0
                ? clocks[index]
                : children.apply(pointers[index]).next(mask, afterClock, children);
        if (found != Store.NONE) {
          return found;
        }
      }
    }
    return Store.NONE;
  }

  long previous(long mask, long beforeClock, LongFunction<Node> children) {
    for (int index = Clocks.floor(clocks, clocks.length, beforeClock - 1); index >= 0; index--) {
      if ((masks[index] & mask) != 0) {
        long found =
            level == 0
                ? clocks[index]
                : children.apply(pointers[index]).previous(mask, beforeClock, children);
        if (found != Store.NONE) {
          return found;
        }
      }
    }
    return Store.NONE;
  }
}
