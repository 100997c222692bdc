package dev.unpick.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.HistoryState;
import dev.unpick.storage.history.Part;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class SlicesTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long START = 20_000 * DAY;
  private static final int BATCHES_A_DAY = 8;
  private static final int RECORDS_A_BATCH = 400;
  private static final long ROW = 7;

  @TempDir Path root;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  /** Closing a store abandons its background work, as a crash in mid-close does. */
  @ParameterizedTest
  @MethodSource("seeds")
  void closingChangesNoAnswer_whereverItIsCutShort(long seed) {
    var work = RandomWork.sliced(seed);
    var random = new SplittableRandom(seed);
    long index = 0;
    for (int start = 0; start < 8; start++) {
      try (var store = DiskStore.open(root, RandomWork.SMALL)) {
        work.assertSameThroughout(store, work.reference(index));
        index += random.nextInt(5, 20);
        work.play(store, index);
        var _ = store.checkpoint(index);
        work.play(store, index + 8);
        work.assertSameOnSample(store, work.reference(index + 8), 200);
      }
    }
    try (var store = DiskStore.open(root, RandomWork.SMALL)) {
      store.settle();
      work.assertSameThroughout(store, work.reference(index));
      assertThat(historyOf(store).runs()).anyMatch(it -> it.slice().closed());
    }
  }

  /** Two replicas take turns to upload, and sometimes one has gone back. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachIncrementAnswersAsItsSourceDoes(long seed) {
    var work = RandomWork.sliced(seed);
    var random = new SplittableRandom(seed);
    Path uploaded = Folders.create(root.resolve("uploaded"));
    Path earlier = null;
    int joint = 0;
    long[] indexes = new long[2];
    for (int round = 0; round < 12; round++) {
      int replica = random.nextInt(2);
      long index = Math.max(indexes[replica] + 1, indexes[1 - replica] + random.nextInt(-6, 20));
      indexes[replica] = index;
      Path base = root.resolve("base-" + round);
      CheckpointIncrement increment;
      try (var store = DiskStore.open(root.resolve("replica-" + replica), RandomWork.SMALL)) {
        work.play(store, index);
        if (random.nextBoolean()) {
          store.settle();
        }
        increment =
            CheckpointIncrement.make(store.checkpoint(index).join().linkInto(base), earlier, joint);
      }
      for (Checkpoint.File file : increment.files()) {
        Path object = uploaded.resolve(file.name());
        if (!Files.exists(object)) {
          Folders.link(base.resolve(file.name()), object);
        } else if (!Files.exists(base.resolve(file.name()))) {
          Folders.link(object, base.resolve(file.name()));
        }
      }
      earlier = base;
      joint = increment.joint();

      DiskStore.install(Checkpoint.read(base), root.resolve("restored"));
      try (var restored = DiskStore.open(root.resolve("restored"), RandomWork.SMALL)) {
        work.assertSameThroughout(restored, work.reference(index));
        work.play(restored, index + 5);
        restored.settle();
        work.assertSameThroughout(restored, work.reference(index + 5));
      }
    }
  }

  @Test
  void aClosedSliceIsTwoFiles_withoutItsKeys() {
    try (var store = DiskStore.open(root, RandomWork.SMALL)) {
      playDays(store, 0, 4, "plain", 30);

      HistoryState history = historyOf(store);

      for (List<Part> parts : List.of(history.segments(), history.runs())) {
        assertThat(parts)
            .allMatch(it -> it.slice().end() - it.firstClock() <= DAY)
            .allMatch(it -> it.lastClock() < it.slice().end())
            .filteredOn(it -> it.slice().closed())
            .extracting(it -> it.slice().end())
            .containsExactly(START + DAY, START + 2 * DAY);
      }
      assertThat(store.next(-START, 1, -1)).as("a key of the first day").isEqualTo(Store.NONE);
      assertThat(store.next(-(START + 2 * DAY), 1, -1)).isEqualTo(START + 2 * DAY);
      assertThat(store.next(ROW, 1, -1)).isEqualTo(START);
    }
  }

  @Test
  void aLongSliceEndsEarlyOnceSlicesAreToBeShorter() {
    try (var store = DiskStore.open(root, RandomWork.SMALL)) {
      var first = List.of(new Batch.Append(START - 1, new byte[1], new long[0]));
      store.apply(new Batch(1, 0, List.of(), List.of(), first, 0, new Slicing(333 * DAY, 0)));

      playDays(store, 0, 4, "plain", 30);

      assertThat(historyOf(store).runs()).filteredOn(it -> it.slice().closed()).hasSize(2);
    }
  }

  /** A dictionary has pieces of the records that it was trained on, uncompressed. */
  @Test
  void noFileHasAnyOfARecordOnceItsSliceHasExpired() {
    try (var store = DiskStore.open(root, RandomWork.SMALL)) {
      playDays(store, 0, 1, "MARKER", 3);
      playDays(store, 1, 3, "plain", 3);
      assertThat(filesWith(store, "MARKER")).hasSize(1);

      playDays(store, 3, 5, "plain", 3);

      assertThat(filesWith(store, "MARKER")).isEmpty();
    }
  }

  @Test
  void theOldestRecordOnDiskIsThatOfASliceWhichHasPartlyExpired() {
    try (var store = DiskStore.open(root, RandomWork.SMALL)) {
      playDays(store, 0, 4, "plain", 3);
      assertThat(store.record(START)).isNull();
      assertThat(store.oldestOnDisk()).isEqualTo(START);

      playDays(store, 4, 5, "plain", 3);
      assertThat(store.oldestOnDisk()).isEqualTo(START + DAY);
    }
  }

  /** Keys end after a day. */
  private static void playDays(DiskStore store, int from, int until, String text, int keptDays) {
    long step = DAY / BATCHES_A_DAY;
    for (long at = START + from * DAY; at < START + until * DAY; at += step) {
      var records = new ArrayList<Batch.Append>();
      for (long clock = at; clock < at + RECORDS_A_BATCH; clock++) {
        byte[] bytes = "an order of %s for %d units".formatted(text, clock).getBytes(ISO_8859_1);
        long[] postings = {ROW, 1, -clock, 1 | Store.SHORT_LIVED};
        records.add(new Batch.Append(clock, bytes, postings));
      }
      long last = store.lastBatch();
      var slicing = new Slicing(DAY, at - DAY);
      store.apply(
          new Batch(last + 1, last, List.of(), List.of(), records, at - keptDays * DAY, slicing));
      if (at % (DAY / 2) == 3 * step) {
        store.settle();
      }
    }
  }

  private static HistoryState historyOf(DiskStore store) {
    return Manifest.read(Manifest.locate(store.checkpoint(0).join().directory())).history();
  }

  private static List<Path> filesWith(DiskStore store, String text) {
    return Folders.list(store.checkpoint(0).join().directory()).stream()
        .filter(it -> Folders.get(it, () -> Files.readString(it, ISO_8859_1)).contains(text))
        .toList();
  }
}
