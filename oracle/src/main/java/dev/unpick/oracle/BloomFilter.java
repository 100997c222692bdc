package dev.unpick.oracle;

import dev.unpick.model.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/** A set of hashes in fixed memory, which may seem to hold others too. Any thread may use it. */
final class BloomFilter {
  private static final int BITS_PER_HASH = 4;
  private static final int MOST_WORDS = 1 << 26;

  private final AtomicLongArray words;

  /** It takes a word for each hash that is expected, as far as the memory goes. */
  BloomFilter(long expected, long memoryBytes) {
    words =
        new AtomicLongArray(
            Math.clamp(Math.min(expected, memoryBytes / Long.BYTES), 1, MOST_WORDS));
  }

  void add(long hash) {
    // Asking first keeps those who add one hash from fighting over its word.
    if (!mayHave(hash)) {
      words.accumulateAndGet(
          wordOf(hash), Hashes.filterBits(hash, BITS_PER_HASH), (old, bits) -> old | bits);
    }
  }

  boolean mayHave(long hash) {
    long bits = Hashes.filterBits(hash, BITS_PER_HASH);
    return (words.get(wordOf(hash)) & bits) == bits;
  }

  private int wordOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length());
  }
}
