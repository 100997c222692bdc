package dev.unpick.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.node.replica.Waiting;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can go wrong. The commands' tests cover a cluster that works. */
class LocalClusterTest {
  @TempDir Path folder;

  @Test
  void aPidThatAnotherProgramNowHasIsLeftAlone() throws IOException {
    LocalNode node = cluster(Ports.reserve()).node("only");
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

  @ParameterizedTest
  @ValueSource(strings = {"name: only, data: elsewhere,", "name: other,"})
  void aNodeIsStoppedAlthoughItsEntryHasBeenEdited(String edited) throws IOException {
    LocalCluster local = cluster(Ports.reserve());
    LocalNode node = local.node("only");
    // It only waits, with the node's arguments.
    node.start(
        builder -> builder.command().addAll(0, List.of("sh", "-c", "while sleep 1; do :; done")));
    try {
      Path file = local.cluster().file();
      Files.writeString(file, Files.readString(file).replace("name: only,", edited));

      assertThat(LocalCluster.of(file).down()).containsExactly("only");
      Waiting.until(() -> !node.isRunning(), Duration.ofSeconds(30));
      assertThat(node.isRunning()).isFalse();
    } finally {
      node.kill();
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
    LocalCluster local = cluster(Ports.reserve());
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
                .formatted(port, Ports.reserve())));
  }

  @Test
  void aRehearsalThatHasFailedIsNotRepeatedForAStart_butIsForAnUpgrade() {
    Path cache = folder.resolve("caches/1.aot");
    Function<Path, List<String>> sound = draft -> List.of("touch", draft.toString());
    StartCache.prepare(cache, StartCache.Occasion.START, _ -> List.of("false"), _ -> {});

    StartCache.prepare(cache, StartCache.Occasion.START, sound, _ -> {});
    assertThat(cache).doesNotExist();

    StartCache.prepare(cache, StartCache.Occasion.SWITCH, sound, _ -> {});
    assertThat(cache).exists();
  }

  @Test
  void theStartCacheHoldsNoMachineCode() {
    assertThat(StartCache.commandToMake(folder.resolve("cache")))
        .contains("-XX:-AOTAdapterCaching", "-XX:-AOTStubCaching");
  }
}
