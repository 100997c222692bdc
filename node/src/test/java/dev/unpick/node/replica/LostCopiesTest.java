package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.model.api.Reply;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.link.Address;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Moves, resumes and damage, where the group is not what the cluster file says. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostCopiesTest {
  @TempDir Path root;

  @Test
  void aGroupThatIsPlacedOnBlankNodesAloneIsFoundAndMoved() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      List<String> fresh = List.of("d", "e", "f");
      cluster.reconfigure(fresh);
      for (String name : fresh) {
        cluster.start(name);
      }
      await("they may follow", () -> fresh.stream().allMatch(it -> isPastUnproven(cluster, it)));

      assertThat(cluster.add(0)).isEqualTo(2);
      assertThatThrownBy(() -> cluster.node("d").resumeWithout(0, Set.of("a"), false).join())
          .hasMessageContaining("leads the group");
      cluster.node("out").changeReplicas(0, fresh).join();
      THREE.forEach(cluster::kill);
      assertThat(cluster.add(0)).isEqualTo(3);
    }
  }

  @Test
  void aResumeFindsASurvivorOutsideThePlacement_andKeepsWhatAGoneNodeBringsBack()
      throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.kill("c");
      assertThat(cluster.add(0)).isEqualTo(2);
      List.of("a", "b").forEach(cluster::kill);
      cluster.reconfigure(List.of("a", "b", "d"));
      cluster.start("c");
      cluster.start("d");
      await("they run", () -> cluster.status("c").running() && cluster.status("d").running());

      cluster.node("out").resumeWithout(0, Set.of("a", "b"), false).join();
      assertThat(cluster.add(0)).isEqualTo(2);
      assertThat(cluster.add(0)).isEqualTo(3);

      cluster.start("a");
      cluster.start("b");
      awaitForked(cluster, "a", "b");
      cluster.choose("c");
      for (String name : List.of("a", "b")) {
        await(name + " may follow", () -> cluster.status(name).state() == State.CATCHING_UP);
      }
      cluster.node("out").changeReplicas(0, List.of("a", "b", "d")).join();
      cluster.kill("c");
      assertThat(cluster.add(0)).isEqualTo(4);
      assertThat(cluster.data("a").resolve("group-0.kept-1/raft/vote")).exists();
    }
  }

  @Test
  void anOperatorMayChooseTheSideThatHasStopped() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.kill("c");
      cluster.add(0);
      long saved = cluster.add(0);
      List.of("a", "b").forEach(cluster::kill);
      cluster.start("c");
      await("c runs", () -> cluster.status("c").running());
      cluster.node("out").resumeWithout(0, Set.of("a", "b"), false).join();
      assertThat(cluster.add(0)).isLessThan(saved);
      long firstResume = cluster.resumedAt;
      cluster.start("a");
      cluster.start("b");
      awaitForked(cluster, "a", "b", "c");
      assertThat(cluster.run(0, "add", "x")).isInstanceOf(Reply.Refused.class);
      assertThat(cluster.status("a").problem())
          .contains("That of c (", "(stopped, never resumed) has", "unpick replica choose");
      assertThatThrownBy(() -> cluster.choose("d")).hasMessageContaining("d shows no log");

      cluster.choose("b");

      cluster.awaitCaughtUp("c");
      assertThat(cluster.read(0)).isEqualTo(saved);
      assertThat(cluster.resumedAt).isGreaterThan(firstResume);
      assertThat(cluster.data("c").resolve("group-0.kept-1/raft/vote")).exists();
    }
  }

  @Test
  void nodesThatHaveBeenRemovedHaltNobody() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      cluster.kill("c");
      cluster.add(0);
      List.of("a", "b").forEach(cluster::kill);
      cluster.start("c");
      await("c runs", () -> cluster.status("c").running());
      cluster.node("out").resumeWithout(0, Set.of("a", "b"), false).join();
      long saved = cluster.add(0);
      var left = new HashMap<>(cluster.addresses);
      left.keySet().removeAll(List.of("a", "b"));
      cluster.node("c").reconfigure(left, cluster.place(List.of(List.of("c"))));

      cluster.start("a");
      cluster.start("b");
      await("a has stopped", () -> cluster.status("a").state() == State.FORKED);
      Waiting.until(() -> cluster.status("c").state() != State.LEADER, Duration.ofSeconds(4));

      assertThat(cluster.status("c").state()).isEqualTo(State.LEADER);
      assertThat(cluster.add(0)).isGreaterThan(saved);
    }
  }

  @Test
  void theOnlyCopyStaysAlthoughItIsDamaged_andNoResumePassesItOver() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("a");
      THREE.forEach(cluster::kill);
      List.of("b", "c").forEach(name -> Folders.delete(cluster.data(name)));
      Path vote = cluster.data("a").resolve("group-0/raft/vote");
      byte[] sound = Files.readAllBytes(vote);
      Files.write(vote, new byte[sound.length]);
      cluster.start("b");
      cluster.start("c");
      await("they run", () -> cluster.status("b").running() && cluster.status("c").running());
      cluster.start("a");
      await("a has looked", () -> cluster.status("a").state() != State.STARTING);
      Waiting.until(() -> cluster.status("a").state() != State.FAILED, Duration.ofMillis(1500));

      assertThat(cluster.status("a").problem()).contains("damaged");
      assertThatThrownBy(() -> cluster.node("out").resumeWithout(0, Set.of("a"), false).join())
          .hasMessageContaining("a is not gone");
      cluster.kill("a");
      Files.write(vote, sound);
      cluster.start("a");
      resumeOnceAskedTo(cluster);
      assertThat(cluster.read(0)).isEqualTo(1);
    }
  }

  @Test
  void afterEveryMachineRestartsADamagedReplicaIsRebuiltAndItsFilesAreKept() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      for (String name : THREE) {
        cluster.kill(name);
        Folders.delete(cluster.marks(name));
      }
      Files.write(cluster.data("a").resolve("group-0/raft/vote"), new byte[512]);
      for (String name : THREE) {
        cluster.start(name);
      }

      assertThat(cluster.read(0)).isEqualTo(1);
      cluster.awaitCaughtUp("a");
      assertThat(cluster.data("a").resolve("group-0.kept-1")).exists();
    }
  }

  @Test
  void goneNodesOfTheSameMachineWaitForTheSurvivorsWord() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      cluster.sharesMarks = true;
      cluster.startAll().add(0);
      cluster.awaitCaughtUp("c");
      THREE.forEach(cluster::kill);
      cluster.start("c");
      await("c runs", () -> cluster.status("c").running());
      cluster.node("out").resumeWithout(0, Set.of("a", "b"), false).join();
      cluster.kill("c");

      cluster.start("a");
      await("a runs", () -> cluster.status("a").running());
      assertThat(cluster.status("a").state()).isEqualTo(State.UNPROVEN);
    }
  }

  @Test
  void aGroupIsFoundedWithoutASilentMachineOnlyOnAnOperatorsWord() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      cluster.placement = new Placement(List.of(THREE));
      for (String name : List.of("a", "b", "c", "d", "e", "out")) {
        cluster.start(name);
      }
      await(
          "they wait",
          () -> THREE.stream().allMatch(it -> ("" + cluster.status(it).problem()).endsWith("[f]")));

      cluster.node("out").resumeWithout(0, Set.of("f"), false).join();

      assertThat(cluster.add(0)).isEqualTo(1);
      assertThat(cluster.resumedAt).isZero();
    }
  }

  @Test
  void aGroupThatHasRunStartsEmptyOnlyOnAnOperatorsWord() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      cluster.add(0);
      await("out has noted it", () -> Files.exists(cluster.data("out").resolve("founded/0")));
      List.of("a", "out").forEach(cluster::kill);
      cluster.addresses.keySet().retainAll(List.of("d", "out"));
      cluster.placement = new Placement(List.of(List.of("d")));
      cluster.start("out");
      cluster.start("d");

      await("d says so", () -> cluster.status("d").state() == State.LOST);
      cluster.node("out").resumeWithout(0, Set.of(), true).join();
      assertThat(cluster.add(0)).isEqualTo(1);
    }
  }

  @Test
  void theFirstLeaderAfterAMajorityWasEmptyIsToldOfAResume_andNoLaterOne() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.awaitCaughtUp("c");
      THREE.forEach(cluster::kill);
      Folders.delete(cluster.data("a"));
      Folders.delete(cluster.data("b"));
      for (String name : THREE) {
        cluster.start(name);
      }
      resumeOnceAskedTo(cluster);
      cluster.awaitHealthy();
      await("the count is back", () -> cluster.read(0) == 1);
      assertThat(cluster.resumedAt).isPositive();

      await("a batch is saved", () -> cluster.add(0) > 1);
      cluster.kill(cluster.leader(0));
      await("another leads", () -> cluster.add(0) > 1);
      assertThat(cluster.resumedAt).isZero();
    }
  }

  @Test
  void namingAGoneNodeIsNotThatWord() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      cluster.add(0);
      await("out has noted it", () -> Files.exists(cluster.data("out").resolve("founded/0")));
      List.of("a", "out").forEach(cluster::kill);
      cluster.addresses.keySet().retainAll(List.of("d", "e", "f", "out"));
      cluster.placement = new Placement(List.of(List.of("d", "e", "f")));
      for (String name : List.of("out", "d", "e")) {
        cluster.start(name);
      }
      await("they run", () -> cluster.status("d").running() && cluster.status("e").running());

      assertThatThrownBy(() -> cluster.node("out").resumeWithout(0, Set.of("f"), false).join())
          .hasMessageContaining("--start-empty");
      cluster.node("out").resumeWithout(0, Set.of("f"), true).join();
      assertThat(cluster.add(0)).isEqualTo(1);
    }
  }

  @Test
  void nodesThatTheClusterDidNotBeginOnFoundNothingUntilTheyHaveItsTopology() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      cluster.addresses.keySet().retainAll(List.of("d", "e", "out"));
      cluster.placement =
          new Placement(List.of(List.of("d"), List.of("e")), Map.of(), true, Set.of());
      for (String name : cluster.addresses.keySet()) {
        cluster.start(name);
      }
      await(
          "they say so",
          () -> Stream.of("d", "e").allMatch(it -> cluster.status(it).state() == State.LOST));

      cluster.node("out").found().join();
      var told = new Placement(cluster.placement.replicas(), Map.of(), true, Set.of(0));
      cluster
          .addresses
          .keySet()
          .forEach(it -> cluster.node(it).reconfigure(cluster.addresses, told));
      await("the other group is founded", () -> cluster.status("e").healthy());
    }
  }

  @Test
  void aNodeOfTheSameMachineThatIsOnlyCutOffIsNotGone() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      THREE.forEach(cluster::kill);
      var blocked = new HashMap<>(cluster.addresses);
      blocked.put("a", cluster.addresses.getOrDefault("f", new Address("127.0.0.1", 0)));
      blocked.put("c", cluster.addresses.getOrDefault("e", new Address("127.0.0.1", 0)));
      cluster.start("a", blocked);
      cluster.start("c", blocked);
      await("c runs", () -> cluster.status("c").running());

      assertThatThrownBy(() -> cluster.node("c").resumeWithout(0, Set.of("a", "b"), false).join())
          .hasMessageContaining("a is not gone: its process holds its data folder");
    }
  }

  /** Nothing is mapped at address zero, so reading a process's memory from there gives EIO. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aReplicaWithAnUnreadableFileIsRebuilt() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.add(0);
      cluster.kill("c");
      Path file = GroupsConfig.logFolder(cluster.data("c"), 0).resolve("shared-log-token");
      Files.deleteIfExists(file);
      Files.createSymbolicLink(file, Path.of("/proc/self/mem"));

      cluster.start("c");
      cluster.awaitCaughtUp("c");
      assertThat(Files.isSymbolicLink(file)).isFalse();
    }
  }

  @Test
  void rotInTheLogIsFound_andASnapshotSavesWhatItHeld() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a")))) {
      cluster.scrubPeriod = Duration.ofMillis(200);
      cluster.startAll().add(0);
      Path log =
          GroupsConfig.logFolder(cluster.data("a"), 0).resolve("log/00000000000000000001.log1");
      try (var file = new RandomAccessFile(log.toFile(), "rw")) {
        file.seek(10);
        file.write(0xFF);
      }

      await("it says so", () -> ("" + cluster.status("a").problem()).contains("checksum"));
      Path snapshots = GroupsConfig.logFolder(cluster.data("a"), 0).resolve("snapshots");
      await(
          "it has a snapshot",
          () -> Arrays.toString(snapshots.toFile().list()).contains("snapshot_"));
      cluster.kill("a");
      cluster.start("a");
      assertThat(cluster.read(0)).isEqualTo(1);
    }
  }

  @Test
  void aLeaderThatNobodyCanConnectToGivesWay() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      var blocked = new HashMap<>(cluster.addresses);
      blocked.put("a", cluster.addresses.getOrDefault("f", new Address("127.0.0.1", 0)));
      cluster.startAll();
      await("a leads", () -> cluster.leader(0).equals("a"));
      for (String name : List.of("b", "c")) {
        cluster.kill(name);
        cluster.start(name, blocked);
        cluster.awaitCaughtUp(name);
      }

      await("another leads", () -> !cluster.leader(0).equals("a"));
      await(
          "a says why",
          () ->
              String.valueOf(cluster.status("a").problem()).contains("cannot connect to its node"));
    }
  }

  @Test
  void aNewGroupStartsOnceItsDeadNodeHasAStandIn() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      for (String name : List.of("a", "b", "d", "out")) {
        cluster.start(name);
      }
      await("they run", () -> cluster.status("a").running() && cluster.status("b").running());

      cluster.reconfigure(List.of("a", "b", "d"));

      assertThat(cluster.add(0)).isOne();
    }
  }

  private static void resumeOnceAskedTo(CounterCluster cluster) {
    await("b asks for it", () -> ClusterStatus.NEEDS_RESUME.equals(cluster.status("b").problem()));
    await("all run", () -> THREE.stream().allMatch(it -> cluster.status(it).running()));
    cluster.node("b").resumeWithout(0, Set.of(), false).join();
  }

  /** Also as the node that takes the order sees them. */
  private static void awaitForked(CounterCluster cluster, String... names) {
    for (String name : names) {
      await(
          name + " waits for a choice",
          () ->
              cluster.node("out").status(0).join().stream()
                  .anyMatch(it -> it.node().equals(name) && it.state() == State.FORKED));
      assertThat(cluster.data(name).resolve("group-0.kept-1")).doesNotExist();
    }
  }

  private static boolean isPastUnproven(CounterCluster cluster, String name) {
    return cluster.status(name).running() && cluster.status(name).state() != State.UNPROVEN;
  }
}
