package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Store;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A seeded log of awkward batches, and the questions that tell two stores apart. */
final class RandomWork {
  /** So small that a few batches reach every flush, seal and merge. */
  static final StoreOptions SMALL = StoreOptions.ofMemory(1 << 20);

  private static final int[] SPACES = {0, 1, 2, 31, 32, 33, 34, Integer.MAX_VALUE};
  private static final byte[] KEY_BYTES = {0, 1, 2, 'a', 'b', 127, -128, -1};
  private static final long FIRST_CLOCK = 1_800_000_000_000_000L;

  private final SplittableRandom writes;
  private final SplittableRandom reads;
  private final List<Batch> log = new ArrayList<>();
  private final List<Batch.Append> records = new ArrayList<>();
  private long clock = FIRST_CLOCK;
  private boolean sliced;

  RandomWork(long seed) {
    writes = new SplittableRandom(seed);
    reads = writes.split();
  }

  /** Slices end every few batches, change their length, and close. Each record has a key. */
  static RandomWork sliced(long seed) {
    var work = new RandomWork(seed);
    work.sliced = true;
    return work;
  }

  /** The batch at a log index, from 1 up. It depends on the seed alone. */
  Batch batch(long index) {
    while (log.size() < index) {
      log.add(newBatch(log.size() + 1));
    }
    return log.get((int) index - 1);
  }

  /** Applies the log up to an index, from wherever the store is. */
  void play(Store store, long lastIndex) {
    while (store.lastBatch() < lastIndex) {
      assertThat(store.apply(batch(store.lastBatch() + 1))).isTrue();
    }
  }

  MemoryStore reference(long lastIndex) {
    var reference = new MemoryStore();
    play(reference, lastIndex);
    return reference;
  }

  void assertSameOnSample(Store actual, Store expected, int questions) {
    assertThat(actual.lastBatch()).isEqualTo(expected.lastBatch());
    assertThat(actual.recordCount()).isEqualTo(expected.recordCount());
    for (int question = 0; question < questions; question++) {
      askAboutValues(actual, expected);
      askAboutHistory(actual, expected);
    }
  }

  void assertSameThroughout(Store actual, Store expected) {
    assertSameOnSample(actual, expected, 200);
    for (int space : SPACES) {
      assertThat(show(actual.scan(space, new byte[0], null, Integer.MAX_VALUE)))
          .isEqualTo(show(expected.scan(space, new byte[0], null, Integer.MAX_VALUE)));
    }
    assertSameRecords(actual, expected, -1, Integer.MAX_VALUE);
    for (Batch.Append record : records) {
      if (expected.record(record.clock()) != null) {
        for (int pair = 0; pair < record.postings().length; pair += 2) {
          long term = record.postings()[pair];
          long mask = record.postings()[pair + 1];
          if (term < 0 && expected.next(term, mask, -1) == Store.NONE) {
            continue; // A key that has ended may stay until its slice is closed.
          }
          assertThat(actual.next(term, mask, record.clock() - 1)).isEqualTo(record.clock());
          assertThat(actual.previous(term, mask, record.clock() + 1)).isEqualTo(record.clock());
        }
      }
    }
  }

  private void askAboutValues(Store actual, Store expected) {
    // Spaces 1 and 33 are never scanned here, so that their buffers stay unsorted.
    int space = SPACES[reads.nextInt(SPACES.length)];
    byte[] key = key(reads);
    assertThat(actual.get(space, key)).isEqualTo(expected.get(space, key));
    if (space != 1 && space != 33 && reads.nextInt(4) == 0) {
      byte[] to = reads.nextBoolean() ? null : key(reads);
      int limit = reads.nextInt(1 << reads.nextInt(8));
      assertThat(show(actual.scan(space, key, to, limit)))
          .isEqualTo(show(expected.scan(space, key, to, limit)));
      assertThat(show(actual.scan(space, key, to, Quota.ofBytes(16L * limit))))
          .isEqualTo(show(expected.scan(space, key, to, Quota.ofBytes(16L * limit))));
    }
  }

  private void askAboutHistory(Store actual, Store expected) {
    long at =
        switch (records.isEmpty() ? 0 : reads.nextInt(12)) {
          case 0 -> -1;
          case 1 -> Long.MAX_VALUE;
          default -> records.get(reads.nextInt(records.size())).clock() + reads.nextInt(-1, 2);
        };
    assertThat(actual.record(at)).isEqualTo(expected.record(at));
    if (reads.nextInt(8) == 0) {
      assertSameRecords(actual, expected, at, reads.nextInt(40));
    }
    long term = term(reads, reads.nextInt(4));
    long mask = reads.nextInt(4) == 0 ? -1 : mask(reads);
    assertThat(actual.next(term, mask, at)).isEqualTo(expected.next(term, mask, at));
    assertThat(actual.previous(term, mask, at)).isEqualTo(expected.previous(term, mask, at));
  }

  private static void assertSameRecords(Store actual, Store expected, long after, int limit) {
    assertThat(actual.records(after, limit).stream().map(HexFormat.of()::formatHex).toList())
        .isEqualTo(expected.records(after, limit).stream().map(HexFormat.of()::formatHex).toList());
  }

  private static List<String> show(List<Store.Entry> entries) {
    return entries.stream()
        .map(entry -> HexFormat.of().formatHex(entry.key()) + "=" + text(entry.value()))
        .toList();
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private Batch newBatch(long id) {
    var puts = IntStream.range(0, size()).mapToObj(_ -> put()).toList();
    var clears = new ArrayList<Batch.Clear>();
    while (writes.nextInt(12) == 0) {
      int space = SPACES[writes.nextInt(1, SPACES.length)];
      clears.add(new Batch.Clear(space, writes.nextInt(3) == 0 ? null : key(writes)));
    }
    var appends = IntStream.range(0, size()).mapToObj(_ -> append()).toList();
    records.addAll(appends);
    long expireBefore =
        writes.nextInt(60) == 0 ? writes.nextLong(FIRST_CLOCK - 1, FIRST_CLOCK / 2 + clock / 2) : 0;
    Slicing slicing = Slicing.UNCHANGED;
    if (sliced && (id == 1 || writes.nextInt(4) == 0)) {
      long closeBefore = Math.max(0, clock - writes.nextLong(1 << 17));
      slicing = new Slicing(1L << writes.nextInt(14, 19), closeBefore);
    }
    return new Batch(id, id - 1, puts, clears, appends, expireBefore, slicing);
  }

  private int size() {
    return writes.nextInt(1 << writes.nextInt(11));
  }

  private Batch.Put put() {
    byte @Nullable [] value = writes.nextInt(3) == 0 ? null : bytes();
    return new Batch.Put(SPACES[writes.nextInt(SPACES.length)], key(writes), value);
  }

  private Batch.Append append() {
    clock += 1 + writes.nextLong(1L << writes.nextInt(writes.nextInt(500) == 0 ? 36 : 10));
    long[] postings = new long[2 * writes.nextInt(5)];
    for (int pair = 0; pair < postings.length; pair += 2) {
      postings[pair] = term(writes, pair / 2);
      postings[pair + 1] = mask(writes);
    }
    if (sliced) {
      postings = Arrays.copyOf(postings, postings.length + 2);
      postings[postings.length - 2] = -clock;
      postings[postings.length - 1] = 1 | Store.SHORT_LIVED;
    }
    return new Batch.Append(clock, bytes(), postings);
  }

  private byte[] bytes() {
    if (writes.nextBoolean()) {
      return ("order " + writes.nextInt(1000) + " priced at " + writes.nextInt(100))
          .repeat(writes.nextInt(5))
          .getBytes(StandardCharsets.UTF_8);
    }
    byte[] bytes = new byte[writes.nextInt(writes.nextInt(2000) == 0 ? 70_000 : 100)];
    writes.nextBytes(bytes);
    return bytes;
  }

  /** From a small alphabet, so that keys collide, and are prefixes of each other. */
  private static byte[] key(SplittableRandom random) {
    byte[] key = new byte[random.nextInt(6)];
    for (int index = 0; index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  /** Kind 0 is very hot, and kind 3 nearly unique. */
  private static long term(SplittableRandom random, int kind) {
    return 4L * random.nextInt(2 << (5 * kind)) + kind;
  }

  /** A few common masks, a rare bit, and more distinct ones than a run's table of masks holds. */
  private long mask(SplittableRandom random) {
    return switch (random.nextInt(400) == 0 ? -1 : random.nextInt(8)) {
      case -1 -> sliced ? 1L << 62 : Long.MIN_VALUE;
      case 0 -> random.nextLong(1, 1 << 16) << 8;
      default -> 1L << random.nextInt(3);
    };
  }
}
