package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store goes back, lies, loses objects and has other users, and clocks are wrong. */
class UntrustedPlaceTest {
  @TempDir Path folder;
  private WatchedStore store;
  private FakeCluster cluster;
  private long early;

  @BeforeEach
  void start() throws IOException {
    store = new WatchedStore(folder.resolve("backup"));
    cluster = new FakeCluster(folder.resolve("cluster"), store, Incarnation.FIRST);
    early = cluster.work();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {Incarnation.FIRST, "restored-1800000000000"})
  void aStrangerUploadsNothing_thoughResumedOrOfAnotherIncarnation(String name) throws IOException {
    try (var other = new FakeCluster(folder.resolve("other"), store, name)) {
      other.pass(Duration.ofHours(1));
      other.lineage = 1;
      for (int withoutClaim = 0; withoutClaim < 2; withoutClaim++) {
        List<Path> before = store.files();
        other.work();

        assertThat(store.files()).isEqualTo(before);
        assertThat(other.ship(1)).get().asString().contains("another cluster");
        store.delete("owner");
      }
    }
    assertLatestHas(cluster.work());
  }

  @Test
  void aClaimKeepsOthersOutBeforeAnythingIsUploaded() {
    try (var empty = new Backup(new WatchedStore(folder.resolve("empty")))) {
      assertThat(Stream.of(1L, 2L, 1L).map(empty::claim)).containsExactly(true, false, true);
    }
  }

  /** K448. */
  @Test
  void aClusterThatDiedInsideItsClaimIsNamed_andWhatToDoAboutItWorks() throws IOException {
    var place = new WatchedStore(folder.resolve("empty"));
    place.put("claimants/1-dead", new byte[0]);
    try (var next = new FakeCluster(folder.resolve("next"), place, Incarnation.FIRST)) {
      next.work();
      assertThat(next.ship(0)).get().asString().contains("has uploaded nothing", "`claimants`");

      Folders.delete(place.root.resolve("claimants"));
      long written = next.work();

      assertThat(next.backup.latestCut().micros()).isGreaterThanOrEqualTo(written);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oneOfTwoWinsAClaim(int step) {
    var place = new WatchedStore(folder.resolve("empty"));
    var winners = new ArrayList<Long>();
    var steps = new AtomicInteger();
    try (var empty = new Backup(place)) {
      place.fails =
          () -> {
            if (steps.incrementAndGet() == step && empty.claim(2)) {
              winners.add(2L);
            }
            return false;
          };
      if (empty.claim(1)) {
        winners.add(1L);
      }
    }

    assertThat(winners).hasSize(1);
  }

  @Test
  void whatWentToAnEmptyMountPointIsUploadedAgain() throws IOException {
    Path share = Files.move(store.root, folder.resolve("share"));
    Folders.create(store.root);
    long unmounted = cluster.work();
    Folders.delete(store.root);
    Files.move(share, store.root);

    assertLatestHas(cluster.work());
    assertRestores(unmounted);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oneFalseAnswerLosesNoTime(int request) throws IOException {
    cluster.work();
    cluster.groups.forEach(FakeCluster.Group::dropLog);
    var asked = new AtomicInteger();
    store.denies = () -> asked.incrementAndGet() == request;

    assertLatestHas(cluster.work());
    assertRestores(early);
  }

  @Test
  void aLostLogIsNoticed_unlisted_andMended() throws IOException {
    List<Path> before = store.files();
    long lost = cluster.work();
    List<Path> holes = store.files().stream().filter(it -> !before.contains(it)).toList();
    cluster.work();
    holes.forEach(Folders::delete);

    cluster.audit.run();
    assertThat(cluster.audit.problem()).get().asString().contains("incomplete");
    assertThat(cluster.audit.sound(cluster.incarnation.windows()))
        .noneMatch(it -> it.contains(lost));
    long last = cluster.work();
    cluster.audit.run();

    assertThat(cluster.audit.problem()).isEmpty();
    assertLatestHas(last);
    assertThat(cluster.incarnation.windows()).hasSize(2).noneMatch(it -> it.contains(lost));
    assertRestores(cluster.incarnation.windows().getFirst().latestMicros());
    assertRestores(early);
  }

  @Test
  void aLostLogOfTheOldestHourCostsNoEarlierTime_andNoneOnceItIsBack() throws IOException {
    List<Path> before = store.files();
    long lost = cluster.work();
    var holes = new HashMap<Path, byte[]>();
    for (Path file : store.files().stream().filter(it -> !before.contains(it)).toList()) {
      holes.put(file, Files.readAllBytes(file));
    }
    cluster.work();
    holes.keySet().forEach(Folders::delete);
    cluster.runForHours(1);
    cluster.work();
    cluster.work();
    for (int hour = 0; hour < 4; hour++) {
      cluster.audit.run();
      cluster.work();
      cluster.runForHours(1);
    }

    assertRestores(early);
    assertThat(cluster.incarnation.windows())
        .anyMatch(it -> it.earliestMicros() < early)
        .noneMatch(it -> it.contains(lost));
    for (var hole : holes.entrySet()) {
      Files.write(hole.getKey(), hole.getValue());
    }
    assertRestores(lost);
  }

  @Test
  void aChainThatAnotherOverlapsIsAuditedToo() throws IOException {
    cluster.runForHours(1);
    cluster.work();
    long spoiled = cluster.work();
    List<Path> oldBase =
        store.files().stream()
            .filter(it -> it.toString().matches(".*/stores/1/.*CURRENT"))
            .toList();
    cluster.lineage = cluster.now / 1000 + 1;
    cluster.groups.getLast().elect(1);
    cluster.shipAll();
    cluster.work();
    oldBase.forEach(Folders::delete);
    cluster.runForHours(1);
    cluster.work();

    IntStream.range(0, 10).forEach(_ -> cluster.audit.run());

    assertThat(oldBase).isNotEmpty();
    assertThat(cluster.incarnation.windows()).noneMatch(it -> it.contains(spoiled));
  }

  @Test
  void aLaterIncarnationThatLacksAGroupIsNotPassedOverInSilence() throws IOException {
    try (var later =
        new FakeCluster(
            folder.resolve("later"), store, Incarnation.restoredAt(cluster.now / 1000 + 1000))) {
      later.pass(Duration.ofSeconds(2));
      later.groups.forEach(group -> group.write(10));
      later.ship(0);
    }

    assertThatThrownBy(cluster.backup::latestCut).hasMessageContaining("--incarnation");
    cluster.assertRestores(cluster.backup.cut(Incarnation.FIRST, null));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aGroupThatHasNotUploadedSinceTwoRestoresKeepsNoOthersWritesOut(int silent)
      throws IOException {
    try (var second = FakeCluster.restoredFrom(cluster, store)) {
      assertRestoresWithout(second, silent);
      try (var third = FakeCluster.restoredFrom(second, store)) {
        assertRestoresWithout(third, silent);
      }
    }
  }

  private static void assertRestoresWithout(FakeCluster later, int silent) throws IOException {
    long write = later.groups.get(1 - silent).write(10);
    later.ship(1 - silent);
    later.uploadBases();
    later.ship(1 - silent);

    Cut cut = later.backup.latestCut();

    assertThat(cut.micros()).isGreaterThanOrEqualTo(write);
    assertThat(cut.stragglers()).containsOnlyKeys(silent);
    later.assertRestores(cut);
  }

  @Test
  void aGapAtTheBeginningIsTriedLikeAnyOther() throws IOException {
    long first = cluster.incarnation.windows().getFirst().earliestMicros();
    cluster.incarnation.addGap(first - 1, cluster.work());

    assertRestores(early);
  }

  @Test
  void aMissingHeadCostsNoTime() throws IOException {
    cluster.groups.forEach(group -> group.elect(1));
    cluster.work();
    cluster.groups.forEach(group -> group.elect(0));
    long last = cluster.work();
    store.delete("first/heads/a");

    assertLatestHas(last);
  }

  @Test
  void strangersFilesAreLeftAlone() throws IOException {
    cluster.runForHours(2);
    cluster.work();
    try (Stream<Path> all = Files.walk(store.root)) {
      for (Path each : all.filter(Files::isDirectory).toList()) {
        Files.writeString(each.resolve(".DS_Store"), "x");
        Files.writeString(Folders.create(each.resolve("@eaDir")).resolve("Thumbs.db"), "x");
      }
    }
    cluster.restart(0);
    cluster.runForHours(2);
    long last = cluster.work();
    cluster.backup.prune(cluster.incarnation, Duration.ZERO);

    assertLatestHas(last);
  }

  @Test
  void aClockThatJumpsPrunesNothing_andLaterTimesKeepTheirMeaning() throws IOException {
    cluster.restartWithClock(0, Duration.ofDays(29));
    cluster.work();
    cluster.backup.prune(cluster.incarnation, Duration.ofDays(7));
    assertRestores(early);

    cluster.restartWithClock(0, Duration.ZERO);
    cluster.work();
    assertWallTimePartsTwoWrites();
  }

  @Test
  void oneFastClockMovesNoRestoreIntoThePast() throws IOException {
    cluster.restartWithClock(0, Duration.ofMinutes(2));
    cluster.work();

    assertWallTimePartsTwoWrites();
  }

  @Test
  void aDrillNeverPrunesTheClusterThatRanOn() throws IOException {
    String name = Incarnation.restoredAt(cluster.now / 1000);
    cluster.work();
    try (var drill = new FakeCluster(folder.resolve("drill"), store, name)) {
      drill.work();
      drill.runForHours(3);
      drill.backup.prune(drill.incarnation, Duration.ofHours(1));
    }

    cluster.assertRestores(cluster.backup.cut(Incarnation.FIRST, null));
    assertThatThrownBy(cluster.backup::latestCut).hasMessageContaining("side by side");
  }

  @Test
  void writesAfterAFastClockWasSetRightAreRestored() throws IOException {
    cluster.restartAllWithClocks(Duration.ofHours(1));
    cluster.shipAll();
    cluster.restartAllWithClocks(Duration.ZERO);

    assertLatestHas(cluster.work());
    assertWallTimePartsTwoWrites();
  }

  @Test
  void aSlowStartHidesNoEarlierTime() throws IOException {
    long wall = cluster.now + 1_000_000;
    long later = cluster.work();
    for (Duration error : List.of(Duration.ofDays(-1), Duration.ZERO)) {
      cluster.restartAllWithClocks(error);
      cluster.work();
    }

    assertThat(cluster.backup.cutByWall(null, Window.instant(wall)).micros())
        .isBetween(early, later - 2000);
  }

  @Test
  void oneSlowClockOfTwoBringsNoLaterWriteIn() throws IOException {
    cluster.pass(Duration.ofMinutes(1));
    cluster.restartWithClock(1, Duration.ofSeconds(-30));
    long wanted = cluster.work();
    long wall = cluster.now + 1_000_000;
    for (int later = 0; later < 30; later++) {
      cluster.work();
    }

    assertThat(cluster.backup.cutByWall(null, Window.instant(wall)).micros())
        .isBetween(wanted, wall);
  }

  @Test
  void clocksThatNeverAgreedLeaveATimeOpen() throws IOException {
    try (var other =
        new FakeCluster(
            folder.resolve("other"),
            new WatchedStore(folder.resolve("place")),
            Incarnation.FIRST)) {
      other.restartWithClock(1, Duration.ofSeconds(-10));
      other.work();
      Instant wall = Window.instant(other.now + 1_000_000);
      for (int later = 0; later < 15; later++) {
        other.work();
      }

      assertThatThrownBy(() -> other.backup.cutByWall(null, wall))
          .hasMessageContaining("--commit-time");
    }
  }

  @Test
  void aClockThatGoesAheadWhileTheStoreIsAwayIsNoted() throws IOException {
    Path away = Files.move(store.root, folder.resolve("away"));
    cluster.restartWithClock(0, Duration.ofMinutes(2));
    long wanted = cluster.groups.getFirst().write(10);
    List.of(0, 1)
        .forEach(
            node -> assertThatThrownBy(() -> cluster.ship(node)).hasMessageContaining("no folder"));
    long wall = cluster.now + 1_000_000;
    cluster.pass(Duration.ofSeconds(20));
    Files.move(away, store.root);
    long unwanted = cluster.work();

    assertThat(cluster.backup.cutByWall(null, Window.instant(wall)).micros())
        .isBetween(wanted, unwanted - 2);
  }

  @Test
  void aShareThatIsBackBeforeAnyLogWasPutLosesNothing() throws IOException {
    cluster.groups.forEach(FakeCluster.Group::dropLog);
    Path share = Files.move(store.root, folder.resolve("share"));
    Folders.create(store.root);
    cluster.ship(0);
    cluster.ship(1);
    cluster.uploadBases();
    Folders.delete(store.root);
    Files.move(share, store.root);

    assertLatestHas(cluster.work());
    assertRestores(early);
  }

  @Test
  void aServiceThatIsDownKeepsNoOthersWritesOutOfTheBackup() throws IOException {
    cluster.pass(Duration.ofMinutes(1));
    long write = cluster.groups.getFirst().write(10);
    cluster.ship(0);

    assertLatestHas(write);
    assertRestores(write);
    assertThat(cluster.backup.latestCut().stragglers()).containsOnlyKeys(1);
  }

  @Test
  void aServiceThatTheCoordinatorsNodeLacksIsKeptAndRestored() throws IOException {
    cluster.unknown[0] = 1;
    cluster.addGroup().elect(1);
    long write = cluster.work();

    assertLatestHas(write);
    assertRestores(early);

    cluster.runForHours(3);
    cluster.backup.prune(cluster.incarnation, Duration.ofHours(1));
    cluster.pass(Duration.ofMinutes(1));
    cluster.ship(0);
    assertLatestHas(write);
  }

  @Test
  void alsoIfItsLeaderLeadsNothingElse_andItIsMissedUntilItHasUploaded() throws IOException {
    cluster.groups.getLast().elect(0);
    cluster.work();
    cluster.unknown[0] = 1;
    FakeCluster.Group added = cluster.new Group(2);
    cluster.groups.add(added);
    added.elect(1);
    long write = added.write(10);
    cluster.pass(Duration.ofMinutes(1));
    cluster.ship(0);

    assertThat(cluster.backup.latestCut().stragglers()).containsOnlyKeys(2);
    cluster.shipAll();
    assertLatestHas(write);
  }

  @Test
  void norDoesTheCoordinator() throws IOException {
    cluster.runForHours(2);
    cluster.work();
    cluster.pass(Duration.ofHours(2));
    long write = cluster.groups.getLast().write(10);
    cluster.ship(1);

    assertLatestHas(write);
    assertThat(cluster.backup.latestCut().stragglers()).containsOnlyKeys(0);
    assertThat(cluster.backup.cutAt(Window.instant(early)).stragglers()).isEmpty();
  }

  @Test
  void theTimesOfARottenSnapshotAreNoLongerListed() throws IOException {
    cluster.runForHours(1);
    cluster.work();
    long rotten = cluster.work();
    for (Path file : store.files()) {
      if (file.toString().contains("/stores/1/")) {
        Files.writeString(file, "rot");
      }
    }
    cluster.runForHours(1);
    cluster.work();

    assertLatestHas(cluster.work());
    assertThat(cluster.incarnation.windows())
        .noneMatch(it -> it.contains(rotten))
        .anyMatch(it -> it.contains(early));
  }

  private void assertWallTimePartsTwoWrites() throws IOException {
    long wanted = cluster.work();
    long wall = cluster.now + 1_000_000;
    cluster.pass(Duration.ofSeconds(2));
    cluster.shipAll();
    long unwanted = cluster.work();

    assertThat(cluster.backup.cutByWall(null, Window.instant(wall)).micros())
        .isBetween(wanted, unwanted - 2);
  }

  private void assertLatestHas(long write) {
    Cut latest = cluster.backup.latestCut();
    assertThat(latest.micros()).isGreaterThanOrEqualTo(write);
    cluster.assertRestores(latest);
  }

  private void assertRestores(long micros) {
    cluster.assertRestores(cluster.backup.cutAt(Window.instant(micros)));
  }
}
