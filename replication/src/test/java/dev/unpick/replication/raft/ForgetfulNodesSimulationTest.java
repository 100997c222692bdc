package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.LogStatus.Disk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's list of the other nodes is lost, or goes back, with its disk. */
class ForgetfulNodesSimulationTest extends SimulatedGroup {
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
    assertThat(leader().log.doubtedTerm()).isZero();
  }

  private void retire(String name) throws IOException {
    wipe(name);
    network.forget(name);
  }
}
