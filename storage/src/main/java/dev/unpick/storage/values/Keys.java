package dev.unpick.storage.values;

import dev.unpick.storage.file.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** The order and the hash of keys. */
final class Keys {
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;
  static final byte[] LEAST = {};

  /** Clients choose keys, so they must not know which ones collide. No hash is ever stored. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final int FEW_TIES = 32;
  private static final int MOST_ROUNDS = 4;

  private Keys() {}

  static long hash(byte[] key) {
    return Hashing.hash(SEED, key);
  }

  static boolean isBelow(byte[] key, byte[] bound) {
    return Arrays.compareUnsigned(key, bound) < 0;
  }

  static byte[] max(byte[] one, byte[] other) {
    return isBelow(one, other) ? other : one;
  }

  /**
   * Sorts items with distinct keys. Comparing arrays costs a cache miss each time, so it sorts
   * numbers made of the first bits in which keys differ, and then the ties among themselves.
   */
  static <T> List<T> sorted(List<T> items, Function<T, byte[]> keyOf) {
    return sorted(items, keyOf, MOST_ROUNDS);
  }

  private static <T> List<T> sorted(List<T> items, Function<T, byte[]> keyOf, int rounds) {
    int shared = Integer.MAX_VALUE;
    for (T item : items) {
      int mismatch = Arrays.mismatch(keyOf.apply(items.getFirst()), keyOf.apply(item));
      shared = mismatch < 0 ? shared : Math.min(shared, mismatch);
    }
    long indexBits = 2L * Integer.highestOneBit(items.size() | 1) - 1;
    long[] ranks = new long[items.size()];
    for (int index = 0; index < ranks.length; index++) {
      ranks[index] = (rank(keyOf.apply(items.get(index)), shared) & ~indexBits) | index;
    }
    Arrays.sort(ranks);
    var sorted = new ArrayList<T>(ranks.length);
    for (int index = 0, firstTie = 0; index < ranks.length; index++) {
      sorted.add(items.get((int) (ranks[index] & indexBits)));
      if (index + 1 == ranks.length || ((ranks[index] ^ ranks[index + 1]) & ~indexBits) != 0) {
        if (firstTie < index) {
          List<T> ties = sorted.subList(firstTie, index + 1);
          if (ties.size() > FEW_TIES && rounds > 1) {
            Collections.copy(ties, sorted(ties, keyOf, rounds - 1));
          } else {
            ties.sort(Comparator.comparing(keyOf, ORDER));
          }
        }
        firstTie = index + 1;
      }
    }
    return sorted;
  }

  /** Eight bytes of a key, as a signed number in the same order. */
  private static long rank(byte[] key, int from) {
    long rank = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      rank = rank << 8 | (index < key.length - from ? key[from + index] & 0xFF : 0);
    }
    return rank ^ Long.MIN_VALUE;
  }

  /** The least key above this one. */
  static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
