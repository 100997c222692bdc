package dev.unpick.core.state;

import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.Arrays;
import java.util.Objects;

/**
 * A stored filter in front of a table that is mostly asked for keys that it lacks. Its pages are
 * few or near each other, so they stay cached, and a miss costs no read of the store. A crowded
 * page only rules less out.
 */
public final class Presence {
  // Both are part of the stored format.
  private static final int WORDS = 16;
  private static final int BITS_PER_KEY = 2;

  private static final int HELD_PAGES = 4096;
  private static final long[] EMPTY = new long[WORDS];

  private final Shelf<Long, long[]> pages;

  /** Every search of history asks here, so pages are held where finding one takes no hashing. */
  private final long[][] held = new long[HELD_PAGES][];

  private final long[] heldNumbers = new long[HELD_PAGES];

  public Presence(Staging staging, int space, char tag) {
    pages =
        staging.shelf(
            space,
            tag,
            page -> Keys.of(page.longValue()),
            new Codec<>(Presence::write, Presence::read));
  }

  public boolean mayHold(long page, long hash) {
    long bits = bits(hash);
    return (words(page)[word(hash)] & bits) == bits;
  }

  public void add(long page, long hash) {
    if (!mayHold(page, hash)) {
      long[] words = words(page).clone();
      words[word(hash)] |= bits(hash);
      held[slot(page)] = words;
      pages.put(page, words);
    }
  }

  private long[] words(long page) {
    int slot = slot(page);
    if (held[slot] == null || heldNumbers[slot] != page) {
      held[slot] = Objects.requireNonNullElse(pages.get(page), EMPTY);
      heldNumbers[slot] = page;
    }
    return held[slot];
  }

  private static int slot(long page) {
    return (int) page & (HELD_PAGES - 1);
  }

  private static int word(long hash) {
    return (int) (hash >>> 12) & (WORDS - 1);
  }

  private static long bits(long hash) {
    return Hashes.filterBits(hash, BITS_PER_KEY);
  }

  private static void write(Encoder out, long[] words) {
    for (long word : words) {
      out.number(word);
    }
  }

  private static long[] read(Decoder in) {
    var words = new long[WORDS];
    Arrays.setAll(words, _ -> in.number());
    return words;
  }
}
