package dev.unpick.storage.file;

import dev.unpick.model.Hashes;

/** Hashes, and the one-word Bloom filter that is built on them. Stored files depend on both. */
public final class Hashing {
  private static final long ODD_GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Hashing() {}

  /** A bijection that spreads any set of numbers evenly. */
  public static long mix(long value) {
    long mixed = (value ^ value >>> 32) * ODD_GOLDEN_RATIO;
    mixed = (mixed ^ mixed >>> 29) * ODD_GOLDEN_RATIO;
    return mixed ^ mixed >>> 32;
  }

  public static long hash(long seed, byte[] bytes) {
    long hash = seed + bytes.length;
    int index = 0;
    for (; index + Long.BYTES <= bytes.length; index += Long.BYTES) {
      hash = mix(hash ^ Bytes.getLong(bytes, index));
    }
    long tail = 0;
    for (; index < bytes.length; index++) {
      tail = tail << 8 | (bytes[index] & 0xFF);
    }
    return mix(hash ^ tail);
  }

  /** Maps a hash to one of {@code places}, keeping the order of hashes as unsigned numbers. */
  public static int place(long hash, int places) {
    return (int) Math.unsignedMultiplyHigh(hash, places);
  }

  /** The five bits that a hash sets in its word of a filter. One word means one cache miss. */
  public static long filterBits(long hash) {
    return Hashes.filterBits(mix(hash), 5);
  }

  public static boolean mayContain(long[] filter, long hash) {
    long bits = filterBits(hash);
    return (filter[place(hash, filter.length)] & bits) == bits;
  }
}
