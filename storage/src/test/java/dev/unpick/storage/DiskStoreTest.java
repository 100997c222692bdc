package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskStoreTest {
  private static final int PER_BATCH = 500;

  @TempDir Path folder;
  private DiskStore store;

  @BeforeEach
  void open() {
    store = DiskStore.open(folder, RandomWork.SMALL);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aBatchThatIsVoidOrMalformedChangesNothing() {
    var put = List.of(new Batch.Put(1, key(1), key(2)));
    append(1, _ -> new Batch.Append(10, key(0), new long[0]));
    assertThat(store.apply(new Batch(9, 8, put, List.of(), List.of(), 0))).isFalse();
    var stale = List.of(new Batch.Append(10, key(0), new long[0]));
    assertThatThrownBy(() -> store.apply(new Batch(2, 1, put, List.of(), stale, 0)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(store.get(1, key(1))).isNull();
    assertThat(store.lastBatch()).isEqualTo(1);
  }

  @Test
  void findsTheRarePostingsOfAHotTermInFewRuns() {
    int count = 400_000;
    append(count, at -> new Batch.Append(at, key(at), new long[] {7, at % 99_991 == 5 ? 2 : 1}));
    store.settle();
    assertThat(store.next(7, 2, 5)).isEqualTo(99_996);
    assertThat(store.previous(7, 2, 299_978)).isEqualTo(199_987);
    assertThat(store.next(7, 4, -1)).isEqualTo(Store.NONE);
    assertThat(store.record(271_828)).isEqualTo(key(271_828));
    assertThat(files(".index")).hasSizeLessThan(20);
    assertThat(files(".records")).hasSizeLessThan(50);
  }

  @Test
  void expiryFreesTheDiskAndKeepsTheRest() {
    long step = Duration.ofMinutes(1).toNanos() / 1000;
    int count = 40_000;
    append(count, at -> new Batch.Append(at * step, noise(at), new long[] {at, 1}));
    store.settle();
    long before = bytes(".records");
    int firstKept = count * 3 / 4;
    apply(List.of(), List.of(), firstKept * step);
    assertThat(bytes(".records")).isLessThan(before / 3);
    assertThat(store.record((firstKept - 1) * step)).isNull();
    assertThat(store.records(-1, 1)).containsExactly(noise(firstKept));
    assertThat(store.next(firstKept, 1, -1)).isEqualTo(firstKept * step);
    apply(List.of(), List.of(), count * step);
    assertThat(bytes(".records") + bytes(".index")).isZero();
    assertThat(store.recordCount()).isEqualTo(count);
  }

  @Test
  void shortLivedKeysNeverReachRocksDb() {
    for (int at = 0; at < 100; at++) {
      apply(List.of(new Batch.Put(5, key(at), noise(at))), List.of(), 0);
      apply(List.of(new Batch.Put(5, key(at), null)), List.of(), 0);
    }
    assertThat(files(".sst")).isEmpty();
  }

  @Test
  void scansAndClearsMoreUnsortedKeysThanOneCallSorts() {
    store.close();
    store = DiskStore.open(folder, StoreOptions.DEFAULT);
    apply(
        IntStream.range(0, 20_000)
            .map(at -> at * 7919 % 20_000)
            .mapToObj(at -> new Batch.Put(1, key(at), at % 1000 == 0 ? key(at) : null))
            .toList(),
        List.of(),
        0);
    assertThat(store.scan(1, key(1), key(19_000), 3))
        .extracting(Store.Entry::value)
        .containsExactly(key(1000), key(2000), key(3000));
    var clear = List.of(new Batch.Clear(1, key(18_000)));
    assertThat(store.apply(new Batch(2, 1, List.of(), clear, List.of(), 0))).isTrue();
    assertThat(store.scan(1, key(0), null, 20))
        .extracting(Store.Entry::value)
        .containsExactly(key(18_000), key(19_000));
  }

  @Test
  void pagesOfLargeValuesEndAtTheirQuotaInEveryLayerAndMissNothing() {
    store.close();
    store = DiskStore.open(folder, StoreOptions.DEFAULT);
    var large = new byte[(int) Quota.PAGE_BYTES / 4];
    for (int at = 0; at < 40; at++) {
      int scattered = at * 7 % 40;
      apply(
          List.of(new Batch.Put(1, key(scattered), large)),
          List.of(new Batch.Append(at + 1, large, new long[0])),
          0);
      if (at == 20) {
        store.checkpoint(1).join();
      }
    }
    assertThat(store.scan(1, key(0), null, Quota.page(1000))).hasSize(4);
    assertThat(store.records(0, Quota.page(1000))).hasSize(4);
    assertThat(store.records(30, Quota.page(1000))).hasSize(4);
    var keys = new ArrayList<Integer>();
    store.forEach(1, entry -> keys.add(ByteBuffer.wrap(entry.key()).getInt()));
    assertThat(keys).isEqualTo(IntStream.range(0, 40).boxed().toList());
  }

  @Test
  void aFailedSealStopsWritesAndCheckpointsButKeepsTheLastCheckpoint() {
    append(10, at -> new Batch.Append(at, key(at), new long[0]));
    store.checkpoint(1).join();
    Folders.list(folder).stream()
        .filter(path -> path.toString().endsWith(".scratch"))
        .forEach(path -> Folders.delete(path.resolve("history")));
    append(10, at -> new Batch.Append(10L + at, key(at), new long[0]));
    assertThatThrownBy(store.checkpoint(2)::join).hasCauseInstanceOf(StoreException.class);
    assertThatThrownBy(() -> apply(List.of(), List.of(), 0)).isInstanceOf(StoreException.class);
    assertThat(store.record(19)).isEqualTo(key(9));
    store.close();
    assertThatThrownBy(() -> store.get(0, key(0))).isInstanceOf(IllegalStateException.class);
    open();
    assertThat(store.checkpointIndex()).isEqualTo(1);
    assertThat(store.records(-1, 100)).hasSize(10);
  }

  private void append(int count, IntFunction<Batch.Append> record) {
    for (int first = 0; first < count; first += PER_BATCH) {
      int end = Math.min(count, first + PER_BATCH);
      apply(List.of(), IntStream.range(first, end).mapToObj(record).toList(), 0);
    }
  }

  private void apply(List<Batch.Put> puts, List<Batch.Append> records, long expireBefore) {
    long last = store.lastBatch();
    assertThat(store.apply(new Batch(last + 1, last, puts, List.of(), records, expireBefore)))
        .isTrue();
  }

  private List<Checkpoint.File> files(String suffix) {
    return store.checkpoint(store.lastBatch()).join().files().stream()
        .filter(file -> file.name().endsWith(suffix))
        .toList();
  }

  private long bytes(String suffix) {
    return files(suffix).stream().mapToLong(Checkpoint.File::bytes).sum();
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static byte[] noise(int seed) {
    byte[] bytes = new byte[100];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}
