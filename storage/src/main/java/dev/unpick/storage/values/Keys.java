package dev.unpick.storage.values;

import dev.unpick.storage.file.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.ThreadLocalRandom;

/** The order and the hash of keys. */
final class Keys {
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;
  static final byte[] LEAST = {};

  /** Clients choose keys, so they must not know which ones collide. No hash is ever stored. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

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

  /** The least key above this one. */
  static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
