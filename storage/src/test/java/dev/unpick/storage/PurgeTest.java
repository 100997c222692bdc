package dev.unpick.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PurgeTest {
  /** Nothing in it repeats, so compression leaves it as it is. */
  private static final String SECRET = "zq8Xv3Kp0Lm7Rt2Wy5";

  @TempDir Path folder;

  private static void put(DiskStore store, String key, @Nullable String value) {
    var put =
        new Batch.Put(
            1, key.getBytes(ISO_8859_1), value == null ? null : value.getBytes(ISO_8859_1));
    store.apply(
        new Batch(store.lastBatch() + 1, store.lastBatch(), List.of(put), List.of(), List.of(), 0));
  }

  private List<String> filesWithTheSecret() throws IOException {
    var found = new ArrayList<String>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.exists(file) && Files.readString(file, ISO_8859_1).contains(SECRET)) {
          found.add(file.getFileName().toString());
        }
      }
    }
    return found;
  }

  @Test
  void writesAndCheckpointsGoOnMeanwhile() {
    var expected = new HashMap<String, String>();
    var random = new SplittableRandom(1);
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      for (int round = 0; round < 3; round++) {
        CompletableFuture<?> purged = store.purge();
        for (int step = 0; step < 5000 || !purged.isDone(); step++) {
          String key = "k" + random.nextInt(3000);
          String value = random.nextInt(4) == 0 ? null : "v" + step;
          put(store, key, value);
          expected.compute(key, (_, _) -> value);
          if (step % 2000 == 0) {
            var _ = store.checkpoint(store.lastBatch());
          }
        }
        purged.join();
      }
      store.checkpoint(store.lastBatch()).join().verify();
    }
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      assertThat(store.entries(1, new byte[0], null, 100))
          .toIterable()
          .hasSize(expected.size())
          .allMatch(
              it ->
                  new String(it.value(), ISO_8859_1)
                      .equals(expected.get(new String(it.key(), ISO_8859_1))));
    }
  }

  @Test
  @Timeout(60)
  void aCheckpointKeepsWhatIsRewritten_untilTheNext() throws InterruptedException {
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      put(store, "a", "first");
      store.checkpoint(1).join();
      put(store, "a", "second");
      Checkpoint before = store.checkpoint(2).join();
      assertThat(store.replacedBytes(before)).isZero();

      store.purge().join();

      // RocksDB deletes in the background.
      while (store.replacedBytes(before) == 0) {
        Thread.sleep(10);
      }
      assertThat(store.replacedBytes(store.checkpoint(2).join())).isZero();
    }
  }

  @Test
  void whatIsDeletedLeavesTheTablesAndTheManifest_andTheRestStays() throws IOException {
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      put(store, "a", "kept");
      put(store, "b", SECRET);
      put(store, SECRET, "the table's last key");
      store.checkpoint(1).join();
      put(store, "b", "other");
      put(store, SECRET, null);
      store.checkpoint(2).join();
      assertThat(filesWithTheSecret())
          .anyMatch(it -> it.contains("sst"))
          .anyMatch(it -> it.contains("MANIFEST"));

      store.purge().join();
      store.checkpoint(3).join();
    }
    assertThat(filesWithTheSecret()).isEmpty();
    try (var store = DiskStore.open(folder, RandomWork.SMALL)) {
      assertThat(store.get(1, new byte[] {'a'})).asString().isEqualTo("kept");
      var _ = store.purge();
    }
  }
}
