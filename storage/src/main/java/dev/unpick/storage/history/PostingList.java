package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import java.util.Arrays;

/** The buffered postings of a busy term, with the union of masks for each group of 64. */
final class PostingList {
  private static final int GROUP = 64;
  private static final int INITIAL_CAPACITY = 32;

  private long[] clocks = new long[INITIAL_CAPACITY];
  private long[] masks = new long[INITIAL_CAPACITY];
  private long[] groupMasks = new long[1];
  private long allMasks;
  private int size;

  void add(long clock, long mask) {
    if (size == clocks.length) {
      clocks = Arrays.copyOf(clocks, 2 * size);
      masks = Arrays.copyOf(masks, 2 * size);
      groupMasks = Arrays.copyOf(groupMasks, 2 * size / GROUP);
    }
    clocks[size] = clock;
    masks[size] = mask;
    groupMasks[size++ / GROUP] |= mask;
    allMasks |= mask;
  }

  long next(long mask, long afterClock) {
    int index = (allMasks & mask) == 0 ? size : Clocks.floor(clocks, size, afterClock) + 1;
    while (index < size) {
      if ((masks[index] & mask) != 0) {
        return clocks[index];
      }
      index = (groupMasks[index / GROUP] & mask) == 0 ? (index / GROUP + 1) * GROUP : index + 1;
    }
    return Store.NONE;
  }

  long previous(long mask, long beforeClock) {
    int index = (allMasks & mask) == 0 ? -1 : Clocks.floor(clocks, size, beforeClock - 1);
    while (index >= 0) {
      if ((masks[index] & mask) != 0) {
        return clocks[index];
      }
      index = (groupMasks[index / GROUP] & mask) == 0 ? index / GROUP * GROUP - 1 : index - 1;
    }
    return Store.NONE;
  }

  void forEach(TermCursor.Sink sink) {
    for (int index = 0; index < size; index++) {
      sink.accept(clocks[index], masks[index]);
    }
  }
}
