package dev.unpick.core.state;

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
  private static final int WORDS = 16;

  private final Shelf<Long, long[]> pages;

  public Presence(Staging staging, int space, char tag) {
    pages =
        staging.shelf(
            space,
            tag,
            page -> Keys.of(page.longValue()),
            new Codec<>(Presence::write, Presence::read));
  }

  public boolean mayHold(long page, long hash) {
    long[] words = pages.get(page);
    return words != null && (words[word(hash)] & bits(hash)) == bits(hash);
  }

  public void add(long page, long hash) {
    if (!mayHold(page, hash)) {
      long[] words = Objects.requireNonNullElseGet(pages.get(page), () -> new long[WORDS]);
      words[word(hash)] |= bits(hash);
      pages.put(page, words);
    }
  }

  private static int word(long hash) {
    return (int) (hash >>> 12) & (WORDS - 1);
  }

  private static long bits(long hash) {
    return (1L << (hash & 63)) | (1L << ((hash >>> 6) & 63));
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
