package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.snapshot.Downloads;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of five replicas was wiped, and has spent ten seconds on a part of its leader's snapshot. */
class RefillSimulationTest extends SimulatedGroup {
  private String source;
  private String wiped;

  @BeforeEach
  void beginRefill() throws IOException {
    found(1, "abcde");
    cluster.runUntil("it is decided", leader().write("x".repeat(Downloads.CHUNK_BYTES))::isDone);
    source = leader().name;
    wiped = source.equals("e") ? "d" : "e";
    wipe(wiped);
    cutTheLogs();
    network.readsLeft.put(wiped, 0);
    cluster.start(wiped, placed);
    network.runFor(10_000);
    network.readsLeft.put(wiped, 2);
    cluster.runUntil("it has the seal and one part", () -> network.readsLeft.get(wiped) == 0);
    cluster.kill(source);
    cutTheLogs();
  }

  /** The source's snapshot then ends in a later term than the one that the leader offers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGoesOnWithItsSourceWhenThatIsBackAsAFollower(boolean restarts) throws IOException {
    leader().log.standAgain(leader().term);
    assertThat(isWhole(wiped)).isFalse();
    if (restarts) {
      cluster.kill(wiped);
    }
    network.runFor(2000);
    cluster.start(source, placed);
    cluster.runUntil("the source has caught up", () -> isWhole(source));
    write(1);
    network.runFor(500);
    cluster.runUntil("it has saved", cluster.replicas.get(source).log.snapshot()::isDone);
    network.readsLeft.clear();

    finishMove();
    write(1);
    finishMove();

    assertThat(network.readFrom.get(wiped)).containsOnly(source);
  }

  @Test
  void itTurnsToTheLeaderWhenItsSourceStaysAway() {
    network.readsLeft.clear();

    cluster.runUntil("it is refilled", () -> isWhole(wiped));

    assertThat(network.readFrom.get(wiped)).containsOnly(source, leader().name);
  }

  private void cutTheLogs() {
    for (int snapshots = 0; snapshots < 2; snapshots++) {
      write(1);
      network.runFor(500);
      for (SimulatedCluster.Replica replica : cluster.replicas.values()) {
        cluster.runUntil("it has saved", replica.log.snapshot()::isDone);
      }
    }
  }
}
