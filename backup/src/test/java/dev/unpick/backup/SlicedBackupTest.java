package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SlicedBackupTest {
  private static final int WRITES_A_DAY = 2;
  private static final int RECORD_BYTES = 10_000;

  @TempDir Path folder;
  private WatchedStore store;
  private FakeCluster cluster;
  private FakeCluster.Group group;

  @BeforeEach
  void start() throws IOException {
    store = new WatchedStore(folder.resolve("backup"));
    cluster = new FakeCluster(folder.resolve("cluster"), store, Incarnation.FIRST);
    cluster.retention = Duration.ofDays(30);
    cluster.slice = Duration.ofDays(1);
    cluster.work();
    group = cluster.groups.getLast();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void overNinetyDays_theStoreAndTheBackupStayLevel_andEachClosedSliceGoesUpOnce()
      throws IOException {
    var figures = new TreeMap<String, LongSummaryStatistics>();
    for (int day = 0; day < 90; day++) {
      runADay();
      // Only hours with an upload count.
      cluster.backup.prune(cluster.incarnation, Duration.ofHours(3L * WRITES_A_DAY));
      if (day >= 40) {
        List<Checkpoint.File> kept =
            historyOf(group.stores.getFirst().checkpoint(0).join().files());
        List<Path> objects = store.files().stream().filter(it -> isHistory(it.toString())).toList();
        Map.of(
                "a store's files",
                (long) kept.size(),
                "a store's bytes",
                kept.stream().mapToLong(Checkpoint.File::bytes).sum(),
                "the backup's files",
                (long) objects.size(),
                "the backup's bytes",
                objects.stream().mapToLong(Folders::size).sum())
            .forEach(
                (name, value) ->
                    figures.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(value));
      }
    }

    assertThat(figures)
        .allSatisfy(
            (name, it) -> assertThat(it.getMax() * 10).as(name).isLessThan(it.getMin() * 11));
    assertThat(historyOf(lastBase().checkpoint().files())).hasSizeLessThan(2 * (32 + WRITES_A_DAY));
    long uploaded =
        store.bytesByKey.entrySet().stream()
            .filter(it -> it.getKey().endsWith(".records"))
            .mapToLong(Map.Entry::getValue)
            .sum();
    assertThat(uploaded)
        .as("open, and then closed")
        .isLessThan(21L * 9 * WRITES_A_DAY * RECORD_BYTES);
    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void aTimeFromBeforeASliceWasClosedIsRestoredFromItsPieces() throws IOException {
    var times = new ArrayList<Long>();
    for (int day = 0; day < 4; day++) {
      runADay();
      times.add(cluster.backup.latestCut().micros());
    }

    for (long time : times) {
      cluster.assertRestores(
          new CutPlanner(cluster.incarnation, time, CutPlanner.Purpose.UPKEEP).plan());
    }
  }

  @Test
  void aClosedSliceThatIsDamagedGoesUpAgain() throws IOException {
    for (int day = 0; day < 4; day++) {
      runADay();
    }
    Base base = lastBase();
    String oldest = base.keys().get(historyOf(base.checkpoint().files()).getFirst().name());
    Path object = store.files().stream().filter(it -> it.endsWith(oldest)).findAny().orElseThrow();
    Files.write(object, new byte[(int) Files.size(object)]);

    runADay();
    runADay();

    cluster.assertRestores(cluster.backup.latestCut());
  }

  /** The two replicas, whose files differ, take turns to lead. */
  private void runADay() throws IOException {
    for (int write = 0; write < WRITES_A_DAY; write++) {
      cluster.pass(Duration.ofDays(1).dividedBy(WRITES_A_DAY));
      group.elect(write % 2);
      group.write(RECORD_BYTES);
      group.stores.forEach(DiskStore::settle);
      cluster.shipAll();
    }
  }

  private Base lastBase() {
    return cluster.incarnation.base(cluster.incarnation.bases(group.number).getLast());
  }

  private static List<Checkpoint.File> historyOf(List<Checkpoint.File> files) {
    return files.stream().filter(it -> isHistory(it.name())).toList();
  }

  private static boolean isHistory(String name) {
    return name.endsWith(".records") || name.endsWith(".index");
  }
}
