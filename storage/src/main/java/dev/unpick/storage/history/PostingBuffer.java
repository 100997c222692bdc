package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The postings that are not in a run yet. Most terms have very few, which are chained through
 * shared arrays, newest first. A term that outgrows its chain gets a {@link PostingList}.
 */
final class PostingBuffer {
  private static final int MAX_CHAIN = 12;
  private static final int INITIAL_CAPACITY = 256;
  private static final int BYTES_PER_POSTING = 28;
  private static final int BYTES_PER_TERM = 36;

  /** Two words a slot: the key, then the chain's length and last link, or a list's complement. */
  private long[] table = new long[2 * INITIAL_CAPACITY];

  private int terms;
  private long postings;

  // Link 0 ends a chain.
  private long[] clocks = new long[INITIAL_CAPACITY];
  private long[] masks = new long[INITIAL_CAPACITY];
  private int[] earlier = new int[INITIAL_CAPACITY];
  private int links = 1;

  private final List<PostingList> lists = new ArrayList<>();

  void add(long key, long mask, long clock) {
    if (3L * terms > table.length) {
      growTable();
    }
    postings++;
    int slot = slotOf(table, key);
    long state = table[slot + 1];
    if (state == 0) {
      table[slot] = key;
      terms++;
    } else if (state >>> Integer.SIZE == MAX_CHAIN) {
      var list = new PostingList();
      visitChain((int) state, list::add);
      state = ~lists.size();
      table[slot + 1] = state;
      lists.add(list);
    }
    if (state < 0) {
      listOf(state).add(clock, mask);
    } else {
      long length = (state >>> Integer.SIZE) + 1;
      table[slot + 1] = length << Integer.SIZE | link(clock, mask, (int) state);
    }
  }

  long next(long key, long mask, long afterClock) {
    long state = table[slotOf(table, key) + 1];
    if (state < 0) {
      return listOf(state).next(mask, afterClock);
    }
    long found = Store.NONE;
    for (int link = (int) state; link != 0 && clocks[link] > afterClock; link = earlier[link]) {
      if ((masks[link] & mask) != 0) {
        found = clocks[link];
      }
    }
    return found;
  }

  long previous(long key, long mask, long beforeClock) {
    long state = table[slotOf(table, key) + 1];
    if (state < 0) {
      return listOf(state).previous(mask, beforeClock);
    }
    for (int link = (int) state; link != 0; link = earlier[link]) {
      if (clocks[link] < beforeClock && (masks[link] & mask) != 0) {
        return clocks[link];
      }
    }
    return Store.NONE;
  }

  void clear() {
    Arrays.fill(table, 0);
    lists.clear();
    terms = 0;
    postings = 0;
    links = 1;
  }

  /** By its contents, since the arrays keep their size when it is cleared. */
  long bytes() {
    return (long) terms * BYTES_PER_TERM + postings * BYTES_PER_POSTING;
  }

  /** Cursors over a buffer that no longer changes. */
  Supplier<TermCursor> cursors() {
    // The table is in key order but for collisions, so this insertion sort is close to linear.
    int[] slots = new int[terms];
    int count = 0;
    for (int slot = 0; slot < table.length; slot += 2) {
      if (table[slot + 1] != 0) {
        int index = count++;
        for (; index > 0 && table[slots[index - 1]] > table[slot]; index--) {
          slots[index] = slots[index - 1];
        }
        slots[index] = slot;
      }
    }
    return () -> new Cursor(slots);
  }

  private static int slotOf(long[] table, long key) {
    int slot = 2 * Hashing.place(TermCursor.hashOf(key), table.length / 2);
    while (table[slot + 1] != 0 && table[slot] != key) {
      slot = (slot + 2) & (table.length - 1);
    }
    return slot;
  }

  private void growTable() {
    long[] larger = new long[2 * table.length];
    for (int slot = 0; slot < table.length; slot += 2) {
      if (table[slot + 1] != 0) {
        int target = slotOf(larger, table[slot]);
        larger[target] = table[slot];
        larger[target + 1] = table[slot + 1];
      }
    }
    table = larger;
  }

  private int link(long clock, long mask, int previous) {
    if (links == clocks.length) {
      clocks = Arrays.copyOf(clocks, 2 * links);
      masks = Arrays.copyOf(masks, 2 * links);
      earlier = Arrays.copyOf(earlier, 2 * links);
    }
    clocks[links] = clock;
    masks[links] = mask;
    earlier[links] = previous;
    return links++;
  }

  private PostingList listOf(long state) {
    return lists.get((int) ~state);
  }

  /** Oldest first. The depth is at most {@link #MAX_CHAIN}. */
  private void visitChain(int link, TermCursor.Sink sink) {
    if (earlier[link] != 0) {
      visitChain(earlier[link], sink);
    }
    sink.accept(clocks[link], masks[link]);
  }

  private final class Cursor implements TermCursor {
    private final int[] slots;
    private int index = -1;

    Cursor(int[] slots) {
      this.slots = slots;
    }

    @Override
    public long advance() {
      return ++index < slots.length ? table[slots[index]] : END;
    }

    @Override
    public void postings(Sink sink) {
      long state = table[slots[index] + 1];
      if (state < 0) {
        listOf(state).forEach(sink);
      } else {
        visitChain((int) state, sink);
      }
    }
  }
}
