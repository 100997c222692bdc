package dev.unpick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.Batch;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node shares its heap among many stores, so none may keep a batch that is beyond its share. */
final class LargeBatchTest {
  private static final int STORES = 8;
  private static final byte[] KEY = {1};

  @ParameterizedTest
  @ValueSource(ints = {4 << 20, 10 << 20})
  void leavesTheHeapAndCanStillBeRead(int length, @TempDir Path folder) {
    var stores = new ArrayList<DiskStore>();
    try {
      long before = liveBytes();
      for (int number = 0; number < STORES; number++) {
        var store = DiskStore.open(folder.resolve("s" + number), StoreOptions.ofMemory(4 << 20));
        stores.add(store);
        apply(store, 1, 10);
        apply(store, 2, length);
      }

      // Keeping even the value or the record alone would take twice this.
      assertThat(liveBytes() - before).isLessThan((long) STORES * length / 2);
      for (DiskStore store : stores) {
        assertThat(Arrays.equals(store.get(1, KEY), filled(2, length))).isTrue();
        assertThat(Arrays.equals(store.record(2), filled(2, length))).isTrue();
        assertThat(store.record(1)).isEqualTo(filled(1, 10));
        assertThat(store.next(7, 1, 1)).isEqualTo(2);
      }
    } finally {
      stores.forEach(DiskStore::close);
    }
  }

  /** A repair's batches have no records. */
  @Test
  void soDoLongValuesAlone(@TempDir Path folder) {
    int length = 5 << 20;
    var stores = new ArrayList<DiskStore>();
    try {
      long before = liveBytes();
      for (int number = 0; number < STORES; number++) {
        stores.add(DiskStore.open(folder.resolve("s" + number), StoreOptions.ofMemory(4 << 20)));
        var put = new Batch.Put(1, KEY, filled(1, length));
        stores.getLast().apply(new Batch(1, 0, List.of(put), List.of(), List.of(), 0));
      }

      assertThat(liveBytes() - before).isLessThan((long) STORES * length / 2);
    } finally {
      stores.forEach(DiskStore::close);
    }
  }

  /** Each of fifty stores on a default node has about this share. */
  @Test
  void soDoFullBatchesOfShortValuesInASmallStore(@TempDir Path folder) {
    int share = 2 << 20;
    var stores = new ArrayList<DiskStore>();
    try {
      long before = liveBytes();
      for (int number = 0; number < STORES; number++) {
        stores.add(DiskStore.open(folder.resolve("s" + number), StoreOptions.ofMemory(share)));
        for (int id = 1; id <= 3; id++) {
          var puts = new ArrayList<Batch.Put>();
          for (int key = 0; key < 100; key++) {
            puts.add(new Batch.Put(1, new byte[] {(byte) id, (byte) key}, filled(key, 16_000)));
          }
          stores.getLast().apply(new Batch(id, id - 1, puts, List.of(), List.of(), 0));
        }
      }

      assertThat(liveBytes() - before).isLessThan((long) STORES * share);
      assertThat(stores.getFirst().get(1, new byte[] {2, 9})).isEqualTo(filled(9, 16_000));
    } finally {
      stores.forEach(DiskStore::close);
    }
  }

  private static void apply(DiskStore store, int id, int length) {
    var put = new Batch.Put(1, KEY, filled(id, length));
    var record = new Batch.Append(id, filled(id, length), new long[] {7, 1});
    assertThat(store.apply(new Batch(id, id - 1, List.of(put), List.of(), List.of(record), 0)))
        .isTrue();
  }

  private static byte[] filled(int value, int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
