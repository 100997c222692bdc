package dev.unpick.model;

/** Stable 64-bit hashes. They are part of the stored format, and are not cryptographic. */
public final class Hashes {
  private Hashes() {}

  public static long of(long seed, long value) {
    long x = (seed ^ (seed >>> 29)) * 0x9E3779B97F4A7C15L + value + 0x632BE59BD9B4E019L;
    x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
    return x ^ (x >>> 31);
  }

  public static long of(long seed, String text) {
    long hash = seed;
    long word = 0;
    for (int i = 0; i < text.length(); i++) {
      word = (word << 16) | text.charAt(i);
      if ((i & 3) == 3) {
        hash = of(hash, word);
        word = 0;
      }
    }
    return of(hash, word ^ ((long) text.length() << 48));
  }

  /** That of the text which has a character for each of the first bytes. */
  public static long of(long seed, byte[] bytes, int length) {
    long hash = seed;
    long word = 0;
    for (int i = 0; i < length; i++) {
      word = (word << 16) | (bytes[i] & 0xFF);
      if ((i & 3) == 3) {
        hash = of(hash, word);
        word = 0;
      }
    }
    return of(hash, word ^ ((long) length << 48));
  }

  /**
   * The bits that a hash sets in its one word of a Bloom filter. Each takes the next six of the
   * hash's bits, from the lowest, so the word must be chosen by others.
   */
  public static long filterBits(long hash, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }
}
