package dev.unpick.core.state;

import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.StoreReader;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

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
  private static final int READ_PAGES = 256;

  private static final Codec<long[]> CODEC = new Codec<>(Presence::write, Presence::read);

  private final int space;
  private final char tag;
  private final StateTable<Long, long[]> pages;

  /**
   * Every search of history asks here, so pages are held where finding one takes no hashing. Only
   * the partition's thread changes a page, and that only gains bits, so workers may read it. They
   * also fill slots that were never used, since the store has all of those slots' pages.
   */
  private final AtomicReferenceArray<@Nullable Page> held = new AtomicReferenceArray<>(HELD_PAGES);

  @SuppressWarnings("ArrayRecordComponent")
  private record Page(long number, long[] words) {}

  public Presence(Staging staging, int space, char tag) {
    this.space = space;
    this.tag = tag;
    pages = staging.table(space, tag, page -> Keys.of(page.longValue()), CODEC);
  }

  public boolean mayHold(long page, long hash) {
    return has(words(page), hash);
  }

  /** For one job on a worker. It knows at least the keys that were committed when it was made. */
  public final class Reader {
    private final StoreReader store;
    private final @Nullable Page[] read = new Page[READ_PAGES];

    private Reader(StoreReader store) {
      this.store = store;
    }

    public boolean mayHold(long page, long hash) {
      Page known = held.get(slot(page));
      return has(known != null && known.number == page ? known.words : stored(page), hash);
    }

    private long[] stored(long page) {
      int slot = (int) page & (READ_PAGES - 1);
      Page known = read[slot];
      if (known == null || known.number != page) {
        byte[] bytes = store.get(space, Staging.tagged(tag, Keys.of(page)));
        known = new Page(page, bytes == null ? new long[WORDS] : CODEC.decode(bytes));
        read[slot] = known;
        held.compareAndSet(slot(page), null, known);
      }
      return known.words;
    }
  }

  public Reader readerOf(StoreReader store) {
    return new Reader(store);
  }

  public void add(long page, long hash) {
    if (!mayHold(page, hash)) {
      long[] words = words(page);
      words[word(hash)] |= bits(hash);
      pages.put(page, words);
    }
  }

  private long[] words(long page) {
    Page known = held.get(slot(page));
    if (known == null || known.number != page) {
      known = new Page(page, Objects.requireNonNullElseGet(pages.get(page), () -> new long[WORDS]));
      held.set(slot(page), known);
    }
    return known.words;
  }

  private static boolean has(long[] words, long hash) {
    long bits = bits(hash);
    return (words[word(hash)] & bits) == bits;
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
