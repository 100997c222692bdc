package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Groups that are not where their cluster file says. More seeds:
 *
 * <pre>mvn -pl replication test -Dtest=MoveSimulationTest -Dfirst=1 -Dseeds=1000</pre>
 */
class MoveSimulationTest extends SimulatedGroup {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aWipedOldOrDeadNodeAtAnyStepOfAMoveLosesNothing(long seed) throws IOException {
    found(seed);
    Random random = network.random;
    String victim = shuffled("abc").getFirst();
    FileUtils.copyDirectory(cluster.folder(victim).toFile(), root.resolve("old").toFile());
    String lagging = shuffled("abc".replace(victim, "")).getFirst();
    cluster.kill(lagging);
    write(3);
    beginRandomMove();
    if (random.nextBoolean()) {
      cluster.start(lagging, placed);
    }
    workOnTheMove();

    stop(victim);
    if (seed % 3 != 0) {
      FileUtils.deleteDirectory(cluster.folder(victim).toFile());
    }
    if (seed % 3 == 1) {
      Files.move(root.resolve("old"), cluster.folder(victim));
    }
    // Any of the others may be away too, and they come back in any order.
    for (String name : List.copyOf(cluster.replicas.keySet())) {
      if (random.nextBoolean()) {
        stop(name);
      }
    }
    for (String name : shuffled(NODES)) {
      if (!cluster.replicas.containsKey(name) && (placed.contains(name) || "abc".contains(name))) {
        cluster.start(name, placed);
        network.runFor(random.nextInt(3000));
        for (Replica leader : cluster.leaders()) {
          var _ = leader.write();
        }
      }
    }
    finishMove();
  }

  @Test
  void blankReplicasFoundNothingWhileANodeThatMayHoldTheGroupIsSilent() throws IOException {
    found(1);
    names("bc").forEach(cluster::kill);
    wipe("a");
    start("ade", "ade");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("d").waitingFor()).containsExactly("b", "c");

    start("bc", "ade");
    finishMove();
  }

  @Test
  void aWipedReplicaThatAMoveIsToLeaveAloneFoundsNothing() throws IOException {
    found(1);
    wipe("a");
    start("a", "a");
    finishMove();
    write(1);
    assertThat(leader().state).hasSize(2);
  }

  @Test
  void newcomersDoNotVouchForAWipedMember() throws IOException {
    found(1);
    cluster.kill("c");
    write(3);
    start("de", "bde");
    network.runFor(2000);
    cluster.kill("a");
    wipe("b");
    start("bc", "bde");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("b").waitingFor()).containsExactly("a");

    start("a", "bde");
    finishMove();
  }

  @Test
  void anEntryThatOnlyALearnerHasHoldsNobodyUp() throws IOException {
    found(1);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    Replica leader = leader();
    long end = leader.log.status().last().index();
    names("abc").forEach(name -> network.appendLimit.put(name, end + 1));
    network.appendLimit.put("d", end + 2);
    var _ = leader.log.changeMembers(placed);
    var _ = leader.write();
    cluster.runUntil("d has more", () -> status("d").last().index() > end + 1);
    for (String name : names("abc")) {
      cluster.cutPower(name);
    }
    FileUtils.deleteDirectory(cluster.folder(leader.name).toFile());
    network.appendLimit.clear();
    cluster.kill("d");
    start("dabc", "abd");
    finishMove();
  }

  @Test
  void aDiskFromBeforeAMoveIsRefilled() throws IOException {
    found(1);
    FileUtils.copyDirectory(cluster.folder("b").toFile(), root.resolve("old").toFile());
    start("de", "bde");
    finishMove();
    names("ac").forEach(cluster::kill);
    wipe("b");
    Files.move(root.resolve("old"), cluster.folder("b"));
    start("b", "bde");
    finishMove();
  }

  @Test
  void aDiskFromWhenItsReplicaWasTheOnlyOneDoesNotLeadAlone() throws IOException {
    found(1, "a");
    FileUtils.copyDirectory(cluster.folder("a").toFile(), root.resolve("old").toFile());
    start("bc", "abc");
    finishMove();
    write(2);
    wipe("a");
    Files.move(root.resolve("old"), cluster.folder("a"));

    start("a", "abc");
    network.runFor(3000);
    write(1);
    finishMove();
  }

  @Test
  void aNewcomerFindsTheLeaderAlthoughNoNodeOfThePlacementKnowsIt() throws IOException {
    found(1);
    cluster.kill("b");
    start("de", "dbe");
    write(1);
    cluster.runUntil("d knows", () -> leader().name.equals(cluster.replicas.get("d").log.leader()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "g"})
  void aFileThatHasDroppedEveryHolderFoundsNothing(String knowing) throws IOException {
    found(1);
    cluster.nodes.removeAll(names("abc"));
    cluster.nodes.add("g");
    network.knowThatItHasRun.add(knowing);
    names("abc").forEach(cluster::kill);

    start("def", "def");
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();

    names("def").forEach(cluster::kill);
    cluster.nodes.addAll(names("abc"));
    start("abcdef", "def");
    finishMove();
  }

  /** Only the leader and b, on its other machine, had the last entries. */
  @ParameterizedTest
  @CsvSource({
    "abc, '', 1",
    "abc, c, 1",
    "abcde, '', 1",
    "abcde, de, 1",
    "abc, abc, 1",
    "abc, abc, 2",
    "abc, abc, 3",
    "abc, abc, 4"
  })
  void aFolderOnAMachineThatTheNodeHadLeftIsUnproven(String nodes, String rebooting, long seed)
      throws IOException {
    found(seed, nodes);
    cluster.kill("b");
    Path left = Files.createDirectory(root.resolve("left"));
    List<String> machine = List.of("b", "marks-b");
    for (String name : machine) {
      Files.move(root.resolve(name), left.resolve(name));
    }
    start("b", nodes);
    finishMove();
    String lagging = nodes.substring(1 + nodes.length() / 2);
    for (String name : rebooting.isEmpty() ? List.<String>of() : names(rebooting)) {
      cluster.cutPower(name);
    }
    finishMove();
    names(lagging).forEach(cluster::kill);
    write(3);
    List.copyOf(cluster.replicas.keySet()).forEach(cluster::kill);
    for (String name : machine) {
      FileUtils.deleteDirectory(root.resolve(name).toFile());
      Files.move(left.resolve(name), root.resolve(name));
    }

    start("b", nodes);
    network.runFor(2000);
    start(lagging, nodes);
    network.runFor(5000);

    assertThat(cluster.leaders()).isEmpty();
    assertThat(status("b").disk()).isEqualTo(Disk.UNPROVEN);
    finishMove();
  }

  /** The group is idle, so the old machine's log is as good as any. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMachineThatWasReplacedUnderTheSameNameNeverLeads(boolean rebooted) throws IOException {
    found(1);
    String leader = leader().name;
    List<String> followers = names("abc".replace(leader, ""));
    String replaced = followers.getFirst();
    cluster.kill(replaced);
    Files.move(cluster.folder(replaced), cluster.folder("old"));
    Files.move(root.resolve("marks-" + replaced), root.resolve("marks-old"));
    cluster.start("old", replaced, placed);
    network.runFor(100);
    // It runs on, frozen.
    RaftGroup old = cluster.replicas.get("old").log;
    network.frozen.add(old);
    cluster.start(replaced, placed);
    finishMove();
    network.frozen.clear();
    if (rebooted) {
      cluster.cutPower("old");
      cluster.start("old", replaced, placed);
    }
    network.runFor(2000);

    List.of(leader, replaced).forEach(cluster::kill);
    network.runFor(5000);
    assertThat(cluster.leaders()).isEmpty();
  }

  @Test
  void aNewcomerVotesOnlyOnceItHasTheLog_andARepeatedOrderWaitsForThat() throws IOException {
    found(1);
    write(20);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    network.appendLimit.put("d", 3L);
    Replica leader = leader();
    var orders = List.of(leader.log.changeMembers(placed), leader.log.changeMembers(placed));
    network.runFor(2000);
    assertThat(status("d").last().index()).isEqualTo(3);
    assertThat(leader.log.status().members()).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(orders).noneMatch(CompletableFuture::isDone);

    network.appendLimit.clear();
    cluster.runUntil("it has moved", () -> orders.stream().allMatch(CompletableFuture::isDone));
    assertThat(orders).allMatch(order -> order.join().equals(placed));
  }

  @Test
  void aLeaderWhoseDiskHangsGivesWay() throws IOException {
    found(1);
    String hung = leader().name;
    network.diskMillis.put(hung, Integer.MAX_VALUE - 1);
    var _ = leader().write();
    cluster.runUntil(
        "another leads", () -> cluster.leaders().stream().anyMatch(it -> !it.name.equals(hung)));
    assertThat(status(hung).disk()).isEqualTo(Disk.HUNG);
  }

  @Test
  void aNewcomerThatDiesAsItReplacesADeadVoterHaltsNothing() throws IOException {
    found(1);
    cluster.kill("c");
    write(1);
    network.runFor(20_000);
    start("d", "abd");
    cluster.runUntil("d may follow", () -> status("d").disk() == Disk.CATCHING_UP);
    Replica leader = leader();
    var _ = leader.log.changeMembers(placed);
    for (int i = 0; i < 30_000 && !leader.log.status().members().contains("d"); i++) {
      network.runFor(1);
    }
    assertThat(leader.log.status().members()).contains("d");

    cluster.kill("d");
    network.runFor(5000);

    write(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theNodeThatHasRunLongestTakesOver(int young) throws IOException {
    found(1);
    write(1);
    network.runFor(2000);
    String lost = leader().name;
    List<String> followers = names("abc".replace(lost, ""));
    network.startedMillis.put(followers.get(young), 1_000_000L);
    for (int entry = 0; entry < 200; entry++) {
      var _ = leader().write();
      network.runFor(10);
    }

    cluster.kill(lost);
    write(1);

    assertThat(leader().name).isEqualTo(followers.get(1 - young));
  }

  @Test
  void aDiskIsCalledSlowOnlyWhileOthersAreQuicker() throws IOException {
    found(1);
    String slow = leader().name;
    names("abc").forEach(name -> network.diskMillis.put(name, 600));
    assertThat(slowAfterAMinute()).isEmpty();

    network.diskMillis.clear();
    network.diskMillis.put(slow, 2000);
    assertThat(slowAfterAMinute()).containsExactly(slow);

    network.diskMillis.clear();
    assertThat(slowAfterAMinute()).isEmpty();
  }

  private List<String> slowAfterAMinute() {
    for (int second = 0; second < 60; second++) {
      var _ = leader().write();
      network.runFor(1000);
    }
    return names("abc").stream().filter(it -> cluster.replicas.get(it).log.hasSlowDisk()).toList();
  }
}
