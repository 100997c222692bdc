package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import dev.unpick.storage.error.StoreException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/**
 * Other threads read while the owner applies, flushes, seals, merges and closes. Batch n sets some
 * keys to n and appends some records, so a reader knows the answers from the batches' numbers.
 */
class SharedReadersTest {
  private static final int READERS = 3;
  private static final int BATCHES = 600;
  private static final int[] SPACES = {1, 33, 1 << 30};

  /** A key is set once in this many batches, by when it has left memory. */
  private static final int CYCLE = 100;

  private static final int PER_BATCH = 40;
  private static final int TERMS = 97;

  @TempDir Path folder;
  private final Semaphore rounds = new Semaphore(0);
  private volatile boolean closing;

  @RepeatedTest(2)
  void aReaderSeesAllThatWasAppliedBeforeEachCall() {
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      List<CompletableFuture<Void>> readers;
      try (DiskStore store = DiskStore.open(folder, RandomWork.SMALL)) {
        for (int id = 1; id <= CYCLE; id++) {
          store.apply(batch(id));
        }
        readers =
            IntStream.range(0, READERS)
                .mapToObj(seed -> CompletableFuture.runAsync(() -> read(store, seed), threads))
                .toList();
        write(store);
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  private void write(DiskStore store) {
    var random = new SplittableRandom(READERS);
    try {
      for (int id = CYCLE + 1; id <= BATCHES; id++) {
        rounds.acquireUninterruptibly();
        store.apply(batch(id));
        // The owner's own reads fill the cache, and sort what the others scan.
        askAboutValues(store, random);
        if (id % 70 == 0) {
          var _ = store.checkpoint(id);
        } else if (id % 250 == 0) {
          store.settle();
        }
      }
    } finally {
      closing = true;
    }
  }

  /** Until the store refuses, which it must do without bringing the process down. */
  private void read(DiskStore store, long seed) {
    var random = new SplittableRandom(seed);
    try {
      while (true) {
        store.read(
            reader -> {
              for (int left = random.nextInt(1, 40); left > 0; left--) {
                askAboutValues(reader, random);
                askAboutHistory(reader, random);
                rounds.release(left % 4 == 0 ? 1 : 0);
              }
            });
      }
    } catch (IllegalStateException | StoreException e) {
      if (!closing) {
        throw e;
      }
    } finally {
      rounds.release(BATCHES);
    }
  }

  private static void askAboutValues(StoreReader store, SplittableRandom random) {
    int key = random.nextInt(CYCLE * PER_BATCH - 5);
    int space = SPACES[random.nextInt(SPACES.length)];
    long before = store.lastBatch();
    byte[] name = Keys.of((long) key);
    byte[] value = random.nextBoolean() ? store.get(space, name) : store.getAhead(space, name);
    List<Store.Entry> page = store.scan(space, Keys.of((long) key), null, 5);
    long after = store.lastBatch();

    assertThat(value).isNotNull();
    assertThat(number(value)).isBetween(lastSet(key, before), lastSet(key, after));
    assertThat(page).hasSize(5);
    for (Store.Entry entry : page) {
      assertThat(entry.key()).isEqualTo(Keys.of((long) key));
      assertThat(number(entry.value())).isBetween(lastSet(key, before), lastSet(key, after));
      key++;
    }
  }

  private static void askAboutHistory(StoreReader store, SplittableRandom random) {
    long last = store.lastBatch() * PER_BATCH;
    // Most are near the end, where records move from buffers to files.
    long clock = Math.max(1, last - random.nextLong(1L << random.nextInt(15)));

    assertThat(store.record(clock)).isEqualTo(bytes(clock));
    assertThat(store.next(clock % TERMS, 1, Math.max(0, clock - TERMS))).isEqualTo(clock);
    assertThat(store.next(TERMS + clock, 1, 0)).isEqualTo(clock);
  }

  private static Batch batch(long id) {
    var puts = new ArrayList<Batch.Put>();
    var records = new ArrayList<Batch.Append>();
    for (long index = 0; index < PER_BATCH; index++) {
      for (int space : SPACES) {
        puts.add(new Batch.Put(space, Keys.of(index * CYCLE + id % CYCLE), bytes(id)));
      }
      long clock = (id - 1) * PER_BATCH + index + 1;
      records.add(
          new Batch.Append(clock, bytes(clock), new long[] {clock % TERMS, 1, TERMS + clock, 1}));
    }
    return new Batch(id, id - 1, puts, List.of(), records, 0);
  }

  private static long lastSet(int key, long batch) {
    return batch - Math.floorMod(batch - key, CYCLE);
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(64).putLong(number).array();
  }

  private static long number(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }
}
