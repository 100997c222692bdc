package dev.unpick.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can go wrong. The commands' tests cover a cluster that works. */
class LocalClusterTest {
  @TempDir Path folder;

  @Test
  void aPidThatAnotherProgramNowHasIsLeftAlone() throws IOException {
    LocalNode node = cluster(freePort()).node("only");
    Process stranger = new ProcessBuilder("cat").start();
    try {
      Files.writeString(
          Files.createDirectories(folder.resolve("run")).resolve("only.pid"),
          stranger.pid() + "\n");
      assertThat(node.isRunning()).isFalse();
      node.kill();
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LocalCluster local = cluster(taken.getLocalPort());
      assertThatThrownBy(() -> local.up(_ -> {}))
          .hasMessageContaining("port " + taken.getLocalPort() + ". Another program");
      assertThat(local.node("only").isRunning()).isFalse();
    }
  }

  @Test
  void aNodeThatExitsIsReportedWithItsOwnWords() throws IOException {
    LocalCluster local = cluster(freePort());
    assertThatThrownBy(() -> local.up(_ -> {}))
        .hasMessageContainingAll("only has exited", "missing.jar does not exist");
  }

  private LocalCluster cluster(int port) throws IOException {
    return LocalCluster.of(
        Files.writeString(
            folder.resolve("cluster.yaml"),
            """
            name: lone
            replicas: 1
            jars: [{path: missing.jar}]
            services: [{name: any}]
            nodes: [{name: only, port: %d, peerPort: %d}]
            """
                .formatted(port, freePort())));
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
