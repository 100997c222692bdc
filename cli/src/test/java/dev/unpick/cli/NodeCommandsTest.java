package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start, stop, add and move nodes. */
class NodeCommandsTest extends CafeCluster {
  @Test
  void downFailsWhileANodeRunsThatUpDidNotStart() throws IOException {
    Path pid = folder.resolve("run/n4.pid");
    Path aside = Files.move(pid, folder.resolve("n4.aside"));
    try {
      Ran down = run("down");

      assertThat(down.exitCode()).isNotZero();
      assertThat(down.err()).contains("Nothing was stopped", "n4");
    } finally {
      Files.move(aside, pid);
    }
  }

  @Test
  void upLeavesTheOthersRunningWhenANodeThatHasRunBeforeCannotStart() throws IOException {
    var local = LocalCluster.of(clusterFile);
    LocalNode blocked = local.node("n1");
    blocked.kill();
    local.node("n4").kill();
    try (var _ = occupy(blocked.spec().port())) {
      assertThat(run("up").err()).contains("Another program");
      assertThat(local.node("n4").isRunning()).isTrue();
    } finally {
      local.up(_ -> {});
    }
  }

  /** A killed process lets go of its port a moment after it is gone. */
  private static ServerSocket occupy(int port) throws IOException {
    while (true) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (BindException _) {
        Thread.onSpinWait();
      }
    }
  }

  @Test
  void aRollingRestartBringsBackADeadNodeFirstAndKeepsTheData() {
    ok("edit", "cafe.menu", "scone", "price=30", "--insert");
    LocalNode dead = LocalCluster.of(clusterFile).node("n3");
    dead.kill();
    assertThat(run("status").exitCode()).isEqualTo(TerminalCommand.NEEDS_ATTENTION);

    JsonNode restarted = ok("restart", "n1", "n3", "--json").json().get("restarted");
    assertThat(restarted.findValuesAsText("node")).containsExactly("n3", "n1");
    assertThat(ok("get", "cafe.menu", "scone").out()).contains("price: 30");
    assertThat(ok("replica", "list", "cafe/0").out()).contains("n1", "n2", "n3");
  }

  @Test
  void aReplicaMovesToWhereTheFileNowPlacesIt() throws IOException {
    Files.writeString(
        clusterFile, Files.readString(clusterFile).replace("[n2, n3, n1]", "[n2, n3, n4]"));
    Ran unmoved = statusOnceItSays("unpick replica move");
    assertThat(unmoved.out()).contains("cafe/1: its replicas are on n1, n2, n3, but");
    assertThat(unmoved.exitCode()).isEqualTo(TerminalCommand.NEEDS_ATTENTION);
    assertThat(ok("replica", "move", "--reason=Test", "--json").json().get("groups").fieldNames())
        .toIterable()
        .containsExactly("cafe/1");
    assertThat(ok("replica", "list", "cafe/1").out()).contains("n4").doesNotContain("n1");
    assertThat(ok("replica", "move", "--reason=Again").out()).contains("No group needs that");
    assertThat(run("status").out()).doesNotContain("unpick replica move");
  }

  @Test
  void aNodeJoinsWithASeed_andIsRemovedAgain(@TempDir Path machine) throws IOException {
    String[] join = {
      "node",
      "join",
      "n5",
      "--seed=" + LocalCluster.of(clusterFile).cluster().urls().getFirst(),
      "--port=" + Ports.reserve(),
      "--peer-port=" + Ports.reserve(),
      "--folder=" + machine
    };
    Files.createSymbolicLink(machine.resolve("secrets"), folder.resolve("secrets"));
    assertThat(runAsTyped(join).err()).contains("secrets create --for n5=127.0.0.1");
    ok("secrets", "create", "--for=n5=127.0.0.1");
    assertThat(runAsTyped(join).err()).contains("Run this through the unpick script");

    var joined = LocalCluster.of(machine.resolve("cluster.yaml"));
    try {
      joined.up(_ -> {});
      assertThat(joined.nodes()).hasSize(1);
      assertThat(Fingerprint.of(joined.cluster().jars()))
          .isEqualTo(Fingerprint.of(LocalCluster.of(clusterFile).cluster().jars()));
      assertThat(statusOnceItSays("5 of 5 nodes up").out()).contains("n5");
      assertThat(ok("node", "list").out()).containsPattern("n5 .* active");
      assertThat(ok("node", "remove", "n5", "--reason=Not needed").out()).doesNotContain("n5");
    } finally {
      joined.kill();
    }
    statusOnceItSays("4 of 4 nodes up");
  }

  /** Nodes take a moment to read a changed file. */
  private static Ran statusOnceItSays(String text) {
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    Ran status;
    do {
      status = run("status");
    } while (!status.out().contains(text) && System.nanoTime() - deadline < 0);
    return status;
  }
}
