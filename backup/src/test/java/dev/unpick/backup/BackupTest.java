package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shippers and restores, on real stores. */
class BackupTest {
  private static final Duration HOURS = Duration.ofHours(2);

  @TempDir Path folder;
  private WatchedStore store;
  private FakeCluster cluster;

  @BeforeEach
  void start() throws IOException {
    store = new WatchedStore(folder.resolve("backup"));
    cluster = new FakeCluster(folder.resolve("cluster"), store, Incarnation.FIRST);
    writeAndShip(cluster);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aGroupThatWentBackToCopiesBeginsANewChain() throws IOException {
    FakeCluster.Group group = cluster.groups.getLast();
    int copied = group.log.size();
    writeAndShip(cluster);

    group.goBackTo(copied);
    for (int batches = 0; batches < 10; batches++) {
      group.write(100);
    }
    cluster.shipAll();

    cluster.assertRestores(cluster.backup.latestCut());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whateverItListsRestoresExactly_throughElectionsOutagesAndPruning(int seed)
      throws IOException {
    takeRandomSteps(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void alsoWhileSlicesClose(int seed) throws IOException {
    cluster.pass(Duration.ofDays(1));
    cluster.slice = Duration.ofHours(3);

    takeRandomSteps(seed);
  }

  private void takeRandomSteps(int seed) throws IOException {
    var random = new Random(seed);
    var chance = new Random(seed);
    for (int step = 1; step <= 300; step++) {
      store.fails = () -> chance.nextInt(12) == 0;
      try {
        takeAnyStep(random);
      } catch (BackupException e) {
        assertThat(e).hasMessage("It is away");
      }
      if (step % 60 == 0) {
        List<Window> windows = cluster.incarnation.windows();
        Window any = windows.get(random.nextInt(windows.size()));
        cluster.assertRestores(
            cutAt(random.nextLong(any.earliestMicros(), any.latestMicros() + 1)));
        windows.forEach(it -> cutAt(it.earliestMicros()).check());
        windows.forEach(it -> cutAt(it.latestMicros()).check());
      }
    }
    store.fails = () -> false;
    cluster.shipAll();
    long last = writeAndShip(cluster);

    assertThat(cluster.backup.latestCut().micros()).isGreaterThanOrEqualTo(last);
    cluster.assertRestores(cluster.backup.latestCut());
  }

  private void takeAnyStep(Random random) throws IOException {
    FakeCluster.Group group = cluster.groups.get(random.nextInt(cluster.groups.size()));
    int node = random.nextInt(2);
    switch (random.nextInt(30)) {
      case 0 -> group.dropLog();
      case 1 -> group.writeVoid();
      case 2 -> cluster.restart(node);
      case 3, 4 -> group.elect(node);
      case 5, 6 -> cluster.pass(Duration.ofMinutes(random.nextInt(300)));
      case 7, 8, 9 -> cluster.uploadBases();
      case 10 -> cluster.backup.prune(cluster.incarnation, Duration.ofHours(8));
      case 11 -> (cluster.groups.size() < 3 ? cluster.addGroup() : group).write(10);
      case 12, 13, 14, 15, 16, 17, 18, 19, 20, 21 -> cluster.ship(node);
      default -> group.write(100);
    }
  }

  @Test
  void aCutFallsBetweenTwoBatchesOfOneUpload() throws IOException {
    long first = cluster.groups.getLast().write(10);
    writeAndShip(cluster);

    cluster.assertRestores(cutAt(first));
    cluster.assertRestores(cutAt(first - 1));
  }

  @Test
  void aBacklogGoesUpInSeveralFiles() throws IOException {
    int before = store.files().size();
    IntStream.range(0, 10).forEach(_ -> cluster.groups.getLast().write(1 << 20));
    cluster.ship(1);

    assertThat(store.files()).hasSize(before + 2);
    cluster.ship(0);
    assertThat(cluster.backup.latestCut().check()).isGreaterThan(10 << 20);
  }

  @Test
  void sealedHistoryGoesUpOnce_whoeverLeads() throws IOException {
    FakeCluster.Group group = cluster.groups.getLast();
    for (int turn = 0; turn < 4; turn++) {
      group.elect(turn % 2);
      IntStream.range(0, 100).forEach(_ -> group.write(10_000));
      cluster.pass(HOURS);
      cluster.shipAll();
    }

    store.bytesByKey.keySet().removeIf(key -> !key.endsWith(".records"));
    assertThat(store.bytesByKey.values().stream().mapToLong(it -> it).sum())
        .isBetween(4_000_000L, 4_900_000L);
    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void idleGroupsMoveTheLatestCutOn_inOneFileForAllOfThem() throws IOException {
    IntStream.range(0, 6).forEach(_ -> cluster.addGroup());
    writeAndShip(cluster);
    cluster.pass(Duration.ofMinutes(1));
    store.bytesByKey.clear();
    cluster.ship(0);
    cluster.ship(1);

    assertThat(store.bytesByKey).as("each node's log file, head, new mark and old one").hasSize(8);
    assertThat(cluster.backup.latestCut().micros()).isGreaterThanOrEqualTo(cluster.now);
  }

  @Test
  void aLogThatWasCutMeanwhileLeavesAGap_whichIsRefused() throws IOException {
    long missed = cluster.groups.getLast().write(10);
    cluster.groups.getLast().dropLog();
    writeAndShip(cluster);

    assertThat(cluster.incarnation.windows()).hasSize(2);
    assertThatThrownBy(() -> cutAt(missed)).hasMessageContaining("It covers");
    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void everyObjectThatACutNeedsIsMissedOrFoundDamaged() throws IOException {
    cluster.pass(HOURS);
    writeAndShip(cluster);
    cluster.backup.prune(cluster.incarnation, Duration.ZERO);
    List<Path> onlyMarks =
        store.files().stream().filter(it -> it.toString().contains("/log/")).toList();
    cluster.groups.forEach(group -> group.write(1000));
    cluster.ship(0);
    cluster.ship(1);
    long time = cluster.backup.latestCut().micros();
    List<Path> needed =
        store.files().stream()
            .filter(it -> !onlyMarks.contains(it) && Folders.size(it) > 0)
            .filter(it -> !it.toString().contains("/heads/") && !it.endsWith("owner"))
            .toList();

    assertThat(needed).hasSizeGreaterThan(15);
    for (Path file : needed) {
      byte[] bytes = Files.readAllBytes(file);
      byte[] flipped = bytes.clone();
      flipped[bytes.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, bytes.length - 1))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> cutAt(time).check(), "%s", file).hasMessageContaining("damaged");
      }
      Files.delete(file);
      assertThatThrownBy(() -> cutAt(time).check(), "%s", file).hasMessageContaining("incomplete");
      Files.write(file, bytes);
    }
    cluster.assertRestores(cutAt(time));
    Files.writeString(store.root.resolve("owner"), "rot");
    cluster.assertRestores(cutAt(time));
    store.delete("owner");
    cluster.assertRestores(cutAt(time));
  }

  @ParameterizedTest
  @CsvSource({".records,true", ".records,false", "/bases/,false", ".zip,false"})
  void whatHasRottedIsUploadedAgainWithinADay(String kind, boolean isBusy) throws IOException {
    cluster.pass(HOURS);
    writeAndShip(cluster);
    Files.writeString(anyFile(kind), "rot");
    assertThatThrownBy(() -> cluster.backup.latestCut().check()).hasMessageContaining("damaged");

    for (int shift = 0; shift < 3; shift++) {
      cluster.pass(Duration.ofHours(7));
      cluster.groups.stream().filter(_ -> isBusy).forEach(group -> group.write(10));
      cluster.shipAll();
    }
    cluster.pass(Duration.ofHours(3));
    cluster.shipAll();

    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void whatIsMissingIsUploadedAgainWithinAnHour() throws IOException {
    cluster.pass(HOURS);
    writeAndShip(cluster);
    Files.delete(anyFile(".records"));

    cluster.pass(Duration.ofHours(1));
    cluster.shipAll();

    cluster.assertRestores(cluster.backup.latestCut());
  }

  private Path anyFile(String kind) throws IOException {
    return store.files().stream()
        .filter(it -> it.toString().contains(kind))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aDamagedHeadIsDoneWithout() throws IOException {
    long latest = cluster.backup.latestCut().micros();
    Files.writeString(store.root.resolve("first/heads/a"), "rot");

    assertThat(cluster.backup.latestCut().micros()).isEqualTo(latest);
  }

  @Test
  void pruningBoundsTheObjects_andKeepsTheWholeTime() throws IOException {
    var counts = new ArrayList<Integer>();
    for (int day = 0; day < 6; day++) {
      cluster.runForHours(25);
      writeAndShip(cluster);
      cluster.backup.prune(cluster.incarnation, Duration.ofDays(1));
      counts.add(
          store.files().stream().filter(it -> !it.toString().endsWith(".sst")).toList().size());
    }

    Window kept = cluster.incarnation.windows().getFirst();
    assertThat(counts.getLast()).isEqualTo(counts.get(3));
    assertThat(Duration.between(kept.earliest(), kept.latest())).hasDays(1);
    cluster.assertRestores(cutAt(kept.earliestMicros()));
  }

  @Test
  void aBackupThatWasWipedIsMadeAgain() throws IOException {
    cluster.groups.forEach(FakeCluster.Group::dropLog);
    Folders.delete(store.root);
    assertThatThrownBy(() -> cluster.ship(0)).hasMessageContaining("There is no folder");
    Folders.create(store.root);
    cluster.shipAll();

    cluster.assertRestores(cluster.backup.latestCut());
  }

  @Test
  void anotherClusterLeavesItAlone() throws IOException {
    List<Path> before = store.files();
    try (var empty = new FakeCluster(folder.resolve("empty"), store, Incarnation.FIRST)) {
      empty.pass(HOURS);
      writeAndShip(empty);

      assertThat(empty.ship(0)).get().asString().contains("another cluster");
      assertThat(store.files()).isEqualTo(before);
    }
  }

  @Test
  void ofIncarnationsThatRanSideBySideOneMustBeNamed_untilTheOtherIsPruned() throws IOException {
    try (var drill =
        new FakeCluster(
            folder.resolve("drill"), store, Incarnation.restoredAt(cluster.now / 1000))) {
      writeAndShip(drill);
    }
    cluster.runForHours(2);

    assertThatThrownBy(cluster.backup::latestCut).hasMessageContaining("side by side");
    cluster.assertRestores(cluster.backup.cut(Incarnation.FIRST, null));
    cluster.backup.prune(cluster.incarnation, Duration.ofHours(1));
    assertThat(store.list("")).containsExactly("claimants", Incarnation.FIRST, "owner");
  }

  private Cut cutAt(long micros) {
    return cluster.backup.cutAt(Window.instant(micros));
  }

  private static long writeAndShip(FakeCluster any) throws IOException {
    long last = any.groups.stream().mapToLong(group -> group.write(10)).max().orElseThrow();
    any.shipAll();
    return last;
  }
}
