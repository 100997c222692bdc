package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's list of the other nodes is lost, or goes back, with its disk. */
class ForgetfulNodesSimulationTest extends SimulatedGroup {
  private record Knowledge(String unknown, String placement) {}

  /** b was dead while the group moved to a, d and e, and c has retired. */
  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void aDeadNodeAndANewOrOldDiskElectNoOldLog(String copied) throws IOException {
    found(1);
    Path backup = backUp(copied);
    finishMove();
    cluster.kill("b");
    start("de", "ade");
    finishMove();
    retire("c");
    write(3);
    cluster.cutPower("a");
    restore(backup, "a");
    names("de").forEach(cluster::kill);

    startUnawareOf("de", "ba", "abc");
    network.runFor(5000);

    assertThat(cluster.leaders()).isEmpty();
    start("de", "ade");
    finishMove();
    assertThat(leader().state).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void goneNodesElectNobodyOnceTheSurvivorHasRetired(boolean rebooted) throws IOException {
    found(1);
    for (String name : names("ab")) {
      if (rebooted) {
        cluster.cutPower(name);
      } else {
        cluster.kill(name);
      }
    }
    network.runFor(3000);
    cluster.resume(1);
    start("def", "def");
    finishMove();
    retire("c");
    write(3);

    start("ab", "abc");
    network.runFor(5000);

    assertThat(cluster.leaders()).extracting(it -> it.name).isSubsetOf(names("def"));
  }

  @Test
  void oneNewDiskBesideAHealthyMajorityNeedsNobody() throws IOException {
    found(1);
    start("d", "abc");
    cluster.kill("d");
    wipe("a");

    finishMove();

    assertThat(status("a").disk()).isEqualTo(Disk.CURRENT);
    assertThat(leader().log.doubts().forgotten()).isZero();
  }

  /**
   * Replicas move off dead and drained nodes, also to nodes that have joined. Then a member gets a
   * new disk, and any nodes start with only what their disks know.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noOldLogServesWhicheverNodesComeBack(long seed) throws IOException {
    found(seed);
    var unknown = new ArrayList<>(names("def"));
    var deadSince = new TreeMap<String, Knowledge>();
    for (int moves = 2 + network.random.nextInt(2); moves > 0; moves--) {
      String leaving = shuffled(String.join("", placed)).getFirst();
      boolean dies = network.random.nextBoolean();
      if (dies) {
        stop(leaving);
        deadSince.put(leaving, new Knowledge(String.join("", unknown), String.join("", placed)));
      }
      placed = names(String.join("", placed).replace(leaving, unknown.removeFirst()));
      finishMove();
      if (!dies) {
        retire(leaving);
      }
      network.runFor(3000);
      write(1);
    }
    var truth = new Knowledge(String.join("", unknown), String.join("", placed));
    List<String> acknowledged = List.copyOf(cluster.history);
    String wiped = Collections.min(placed);
    for (String name : placed) {
      stop(name);
      deadSince.put(name, truth);
    }
    restore(root.resolve("nothing"), wiped);
    if ("abc".contains(wiped)) {
      deadSince.put(wiped, new Knowledge("def", "abc"));
    }

    for (String name : shuffled(String.join("", deadSince.keySet()))) {
      startUnawareOf(deadSince.get(name).unknown(), name, deadSince.get(name).placement());
      network.runFor(3000);
      for (Replica leader : cluster.leaders()) {
        assertThat(leader.state).isEqualTo(acknowledged);
      }
    }

    for (String name : names(truth.placement())) {
      cluster.kill(name);
      start(name, truth.placement());
    }
    finishMove();
    assertThat(leader().state).isEqualTo(acknowledged);
  }

  private void retire(String name) throws IOException {
    wipe(name);
    network.forget(name);
  }
}
