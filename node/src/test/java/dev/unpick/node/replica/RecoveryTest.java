package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static dev.unpick.node.replica.CounterMachine.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecoveryTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"raft/vote", "raft/log", "raft/snapshots", "store"})
  void aDamagedReplicaIsRebuiltFromItsPeers(String part) throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.stop("c");
      assertThat(cluster.add(0)).isEqualTo(2);
      scramble(GroupsConfig.replicaFolder(cluster.data("c"), 0).resolve(part));

      cluster.start("c");
      cluster.awaitCaughtUp("c");
      assertThat(countOn(cluster, "c")).isEqualTo(2);
    }
  }

  @Test
  void aReplicasFolderIsClosedToOtherUsers_alsoIfAnEarlierReleaseMadeIt() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      Path folder = Files.createDirectories(GroupsConfig.replicaFolder(cluster.data("c"), 0));
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
      cluster.startAll().add(0);
      cluster.awaitCaughtUp("c");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwxr-x---");
    }
  }

  @Test
  void aReplicaWithAGapBetweenItsSnapshotAndItsLogIsRebuilt() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.stop("c");
      Path folder = GroupsConfig.replicaFolder(cluster.data("c"), 0);
      Files.createFile(folder.resolve("raft/log/00000000000000001000.log1"));

      cluster.start("c");
      cluster.awaitHealthy();
      cluster.awaitCaughtUp("c");
      assertThat(countOn(cluster, "c")).isEqualTo(1);
    }
  }

  @Test
  void aLeaderWhoseSnapshotIsDamagedFindsOutWhenItSendsIt() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      String leader = cluster.leader(0);
      List<String> leaderFirst =
          Stream.concat(Stream.of(leader), THREE.stream()).distinct().toList();
      cluster.node(leader).reconfigure(cluster.addresses, new Placement(List.of(leaderFirst)));
      // Enough for the log to drop its first segment, so that a wiped replica needs a snapshot.

      Path folder = GroupsConfig.replicaFolder(cluster.data(leader), 0);
      long[] count = {0};
      await(
          "the log is cut",
          () -> {
            cluster.leader(0);
            count[0] = CounterMachine.countOf(cluster.run(0, "add", "x".repeat(100_000)));
            return count[0] > 1
                && !Files.exists(folder.resolve("raft/log/00000000000000000001.log1"));
          });
      String wiped = leader.equals("c") ? "b" : "c";
      cluster.kill(wiped);
      Folders.delete(cluster.data(wiped));
      scramble(folder.resolve("store"));

      cluster.start(wiped);
      await("another leads", () -> !cluster.leader(0).equals(leader));
      cluster.awaitHealthy();
      for (String name : List.of(wiped, leader)) {
        cluster.awaitCaughtUp(name);
        assertThat(countOn(cluster, name)).isEqualTo(count[0]);
      }
    }
  }

  @Test
  void aFollowerThatMissedMoreThanTheLogKeepsItsOwnHistory() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.addNoise(3);
      String away = cluster.leader(0).equals("c") ? "b" : "c";
      cluster.awaitCaughtUp(away);
      cluster.stop(away);
      Path own;
      try (Stream<Path> files =
          Files.walk(GroupsConfig.replicaFolder(cluster.data(away), 0).resolve("raft/snapshots"))) {
        own =
            files
                .filter(file -> file.toString().endsWith(".records"))
                .findFirst()
                .orElseThrow()
                .getFileName();
      }
      long count;
      do {
        count = cluster.addNoise(1);
      } while (THREE.stream()
          .filter(name -> !name.equals(away))
          .anyMatch(
              name ->
                  Files.exists(
                      GroupsConfig.replicaFolder(cluster.data(name), 0)
                          .resolve("raft/log/00000000000000000001.log1"))));
      // So that it merges nothing before it is looked at.
      cluster.snapshotBytes = 1 << 30;

      cluster.start(away);
      cluster.awaitCaughtUp(away);

      assertThat(cluster.snapshotFiles(away)).containsKey(own.toString());
      assertThat(countOn(cluster, away)).isEqualTo(count);
      try (var store = DiskStore.openReadOnly(GroupsConfig.storeFolder(cluster.data(away), 0))) {
        assertThat(store.records(0, Integer.MAX_VALUE)).hasSize((int) count);
      }
    }
  }

  @Test
  void oldHistoryThatRotsOnTwoReplicasIsFoundAndReplacedWithoutBeingRead() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      cluster.scrubPeriod = Duration.ofMillis(200);
      cluster.startAll();
      long count = cluster.addNoise(2);
      var rotten = new HashMap<String, String>();
      for (String name : List.of("a", "b")) {
        cluster.awaitCaughtUp(name);
        cluster.stop(name);
        cluster.snapshotBytes = 1 << 30;
        cluster.start(name);
        cluster.awaitHealthy();
      }
      for (String name : List.of("a", "b")) {
        try (Stream<Path> files =
            Files.walk(
                GroupsConfig.replicaFolder(cluster.data(name), 0).resolve("raft/snapshots"))) {
          Path file =
              files.filter(it -> it.toString().endsWith(".records")).findFirst().orElseThrow();
          rotten.put(name, file.getFileName().toString());
          flipFirstByte(file);
        }
      }

      rotten.forEach(
          (name, file) ->
              await(
                  name + " is rebuilt",
                  () ->
                      !cluster.snapshotFiles(name).containsKey(file)
                          && cluster.status(name).healthy()
                          && cluster.status(name).problem() == null));
      for (String name : rotten.keySet()) {
        cluster.awaitCaughtUp(name);
      }
      assertThat(cluster.add(0)).isEqualTo(count + 1);
    }
  }

  @Test
  void aFileThatRotsBeforeItsSnapshotIsMadeAgainFromTheLog() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a")))) {
      cluster.snapshotBytes = 4 << 20;
      cluster.startAll().addNoise(2);
      await("it has sealed some", () -> !segmentsIn(cluster.data("a")).isEmpty());
      Path rotten = segmentsIn(cluster.data("a")).getFirst();
      flipFirstByte(rotten);

      cluster.addNoise(3);
      await("it has a snapshot", () -> cluster.add(0) > 0 && !cluster.snapshotFiles("a").isEmpty());
      assertThat(cluster.snapshotFiles("a")).doesNotContainKey(rotten.getFileName().toString());
    }
  }

  @Test
  void expiredHistoryFreesItsDiskUnderLightTraffic() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a")))) {
      cluster.snapshotBytes = 1 << 30;
      cluster.startAll().addNoise(2);
      cluster.stop("a");
      cluster.start("a");
      cluster.leader(0);
      List<Path> old = segmentsIn(cluster.data("a"));
      assertThat(old).isNotEmpty();

      cluster.run(0, "expire", "");
      await("they are gone", () -> cluster.add(0) > 0 && old.stream().noneMatch(Files::exists));
    }
  }

  /** Those that are finished. Folders come and go meanwhile. */
  private static List<Path> segmentsIn(Path folder) {
    return folder.getFileName().toString().matches(".*_.*\\.records")
        ? List.of(folder)
        : Stream.of(Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]))
            .flatMap(file -> segmentsIn(file.toPath()).stream())
            .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"seal", "vote", "log", "manifest"})
  void aLaterReleasesFilesAreRefusedAndLeftAsTheyAre(String part) throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.stop("c");
      Path folder = GroupsConfig.replicaFolder(cluster.data("c"), 0);
      LaterRelease.rewrite(folder.resolve("raft"), part);
      var before = cluster.snapshotFiles("c");

      cluster.start("c");
      await("it refuses", () -> cluster.status("c").state() == State.FAILED);

      assertThat(cluster.status("c").problem())
          .contains("has format", "9", "this release")
          .doesNotContain("damaged");
      cluster.kill("c");
      assertThat(cluster.snapshotFiles("c")).isEqualTo(before);
      assertThat(folder.resolveSibling("group-0.damaged")).doesNotExist();
    }
  }

  @Test
  void anotherReplicaTakesOverFromALeaderThatIsStuckInAServicesCode() throws IOException {
    var release = new Semaphore(0);
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      String stuck = stickTheLeader(cluster, release);
      assertThat(cluster.add(0)).isEqualTo(1);
      assertThat(cluster.status(stuck).problem()).contains("stuck in shop.jar");

      release.release();
      cluster.awaitCaughtUp(stuck);
      assertThat(cluster.add(0)).isEqualTo(2);
    } finally {
      release.release();
    }
  }

  @Test
  void aPlannedStopDoesNotWaitForAReplicaThatIsStuck() throws IOException {
    var release = new Semaphore(0);
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      String stuck = stickTheLeader(cluster, release);
      // More than its queue takes, so that the log's thread waits for it too.
      long count = cluster.addNoise(6);
      assertThat(CompletableFuture.runAsync(() -> cluster.stop(stuck)))
          .succeedsWithin(StopLimits.SNAPSHOTS);
      assertThat(cluster.add(0)).isEqualTo(count + 1);
    }
    // The thread stays stuck: it would otherwise tidy its folder while the test's is being deleted.
  }

  private String stickTheLeader(CounterCluster cluster, Semaphore release) {
    cluster.onHold =
        (Runnable)
            Proxy.newProxyInstance(
                new ClassLoader("shop.jar", getClass().getClassLoader()) {},
                new Class<?>[] {Runnable.class},
                (_, _, _) -> {
                  release.acquireUninterruptibly();
                  return null;
                });
    String stuck = cluster.leader(0);
    var _ = cluster.node(stuck).execute(0, List.of(command("hold", "")));

    await("another leads", () -> !cluster.leader(0).equals(stuck));
    return stuck;
  }

  @Test
  void damagedFilesStayWhenNoPeerCanReplaceThem() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      cluster.add(0);
      cluster.stop("a");
      Path folder = GroupsConfig.replicaFolder(cluster.data("a"), 0);
      byte[] vote = Files.readAllBytes(folder.resolve("raft/vote"));
      scramble(folder.resolve("raft/vote"));
      cluster.start("a");
      await("it gives up", () -> cluster.status("a").state() == State.FAILED);
      assertThat(cluster.status("a").problem()).contains("damaged", "vote");

      cluster.stop("a");
      Files.write(folder.resolve("raft/vote"), vote);
      cluster.start("a");
      assertThat(cluster.read(0)).isEqualTo(1);
    }
  }

  @Test
  void aReplicaThatCannotWriteRecoversOnceItCan() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      cluster.add(0);
      cluster.kill("a");
      Path log = GroupsConfig.replicaFolder(cluster.data("a"), 0).resolve("raft/log");
      Path obstacle = Files.createDirectory(log.resolve("00000000000000009999.log1"));
      cluster.start("a");
      await("it fails", () -> cluster.status("a").state() == State.FAILED);

      Files.delete(obstacle);
      assertThat(cluster.add(0)).isEqualTo(2);
    }
  }

  @Test
  void aBulkLoadIsTheInitialStateEvenOfAWipedReplica() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      try (var store = DiskStore.open(root.resolve("load"), StoreOptions.ofMemory(8 << 20))) {
        var machine = new CounterMachine(store, 0, () -> {}, _ -> {});
        machine.submit(1, command("add", "loaded"), 0);
        store.apply(Objects.requireNonNull(machine.drain(0).batch()));
        var checkpoint = store.checkpoint(0).join();
        THREE.forEach(
            name -> DiskStore.install(checkpoint, GroupsConfig.storeFolder(cluster.data(name), 0)));
      }
      cluster.startAll();
      assertThat(cluster.add(0)).isEqualTo(2);

      cluster.kill("c");
      Folders.delete(cluster.data("c"));
      cluster.start("c");
      cluster.awaitCaughtUp("c");
      assertThat(countOn(cluster, "c")).isEqualTo(2);
    }
  }

  @Test
  void aReplicaServesUntilItHasMovedToANewNode() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      String leaving = cluster.leader(0);
      List<String> members =
          Stream.of("a", "b", "c", "d").filter(name -> !name.equals(leaving)).toList();
      cluster.placement = new Placement(List.of(members));
      Stream.of("a", "b", "c", "out")
          .forEach(name -> cluster.node(name).reconfigure(cluster.addresses, cluster.placement));
      // A restart between the edit and the move must not take the old replica away.
      cluster.kill(leaving);
      cluster.start(leaving);
      await("the old replica is back", () -> cluster.status(leaving).healthy());
      cluster.leader(0);
      cluster.start("d");
      await("d may follow", () -> cluster.status("d").state() == State.CATCHING_UP);

      cluster.node("out").changeReplicas(0, members).join();
      await("the old replica stops", () -> cluster.node(leaving).localStatus().isEmpty());
      assertThat(GroupsConfig.replicaFolder(cluster.data(leaving), 0)).doesNotExist();
      cluster.kill(leaving);
      cluster.awaitCaughtUp("d");
      cluster.kill(members.getFirst());
      assertThat(cluster.add(0)).isEqualTo(2);
    }
  }

  @Test
  void anOperatorResumesOnlyAHaltedGroupAndOnlyWithoutTheDead() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("a");
      Groups operator = cluster.node("out");
      assertThatThrownBy(() -> operator.resumeWithout(0, Set.of("c"), false).join())
          .hasCauseInstanceOf(IllegalStateException.class);
      for (String name : THREE) {
        cluster.kill(name);
        Folders.delete(cluster.marks(name));
      }
      cluster.start("a");
      cluster.start("b");
      await(
          "they wait",
          () ->
              operator.status(0).join().stream()
                      .filter(it -> String.valueOf(it.problem()).contains("[c]"))
                      .count()
                  == 2);

      assertThatThrownBy(() -> operator.resumeWithout(0, Set.of("b", "c"), false).join())
          .hasMessageContaining("b is not gone");
      operator.resumeWithout(0, Set.of("c"), false).join();
      assertThatThrownBy(() -> operator.resumeWithout(0, Set.of("c"), false).join())
          .as("a repeat, during the election")
          .hasMessageContaining("nothing is halted");
      assertThat(cluster.add(0)).isEqualTo(2);
    }
  }

  private static long countOn(CounterCluster cluster, String name) {
    cluster.stop(name);
    try (var store = DiskStore.openReadOnly(GroupsConfig.storeFolder(cluster.data(name), 0))) {
      return CounterMachine.countIn(store);
    }
  }

  private static void flipFirstByte(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      int first = file.read();
      file.seek(0);
      file.write(first ^ 1);
    }
  }

  /** Overwrites every file below a path, and keeps its length. */
  private static void scramble(Path path) throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        for (int i = 0; i < bytes.length; i += 7) {
          bytes[i] ^= 0x55;
        }
        Files.write(file, bytes);
      }
    }
  }
}
