package dev.unpick.core.state;

import dev.unpick.model.Hashes;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * In memory, the keys that have been put in a part of the store that began empty. It grows by
 * levels, so a small repair costs little, and once the last level is crowded it only rules less
 * out.
 */
public final class KeyFilter {
  private static final int FIRST_WORDS = 512;
  private static final int GROWTH = 16;
  private static final int MAX_LEVELS = 3;
  private static final int KEYS_PER_WORD = 3;
  private static final int BITS_PER_KEY = 3;

  private final LongSupplier mostLevelBytes;
  private long[][] levels = {};
  private int room;

  /** It has its first level whatever the bound. */
  public KeyFilter(LongSupplier mostLevelBytes) {
    this.mostLevelBytes = mostLevelBytes;
  }

  public int bytes() {
    int bytes = 0;
    for (long[] words : levels) {
      bytes += words.length * Long.BYTES;
    }
    return bytes;
  }

  public boolean mayHold(Object key) {
    return mayHoldHash(hash(key));
  }

  /** Returns whether the key is certainly new. */
  public boolean add(Object key) {
    long hash = hash(key);
    if (mayHoldHash(hash)) {
      return false;
    }
    if (room == 0 && levels.length < MAX_LEVELS) {
      grow();
    }
    room = Math.max(0, room - 1);
    long[] newest = levels[levels.length - 1];
    newest[word(hash, newest)] |= Hashes.filterBits(hash, BITS_PER_KEY);
    return true;
  }

  private boolean mayHoldHash(long hash) {
    long bits = Hashes.filterBits(hash, BITS_PER_KEY);
    for (long[] words : levels) {
      if ((words[word(hash, words)] & bits) == bits) {
        return true;
      }
    }
    return false;
  }

  private void grow() {
    int words = levels.length == 0 ? FIRST_WORDS : GROWTH * levels[levels.length - 1].length;
    if (levels.length > 0 && (long) words * Long.BYTES > mostLevelBytes.getAsLong()) {
      return;
    }
    levels = Arrays.copyOf(levels, levels.length + 1);
    levels[levels.length - 1] = new long[words];
    room = KEYS_PER_WORD * words;
  }

  private static long hash(Object key) {
    return Hashes.of(0, key.hashCode());
  }

  private static int word(long hash, long[] words) {
    return (int) (hash >>> 32) & (words.length - 1);
  }
}
