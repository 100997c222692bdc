package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.NodeMain;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real node's process, whose heap another thread uses up. */
@Timeout(180)
final class FullHeapTest {
  @TempDir Path folder;
  private LocalNode node;

  @AfterEach
  void kill() {
    node.kill();
  }

  /** With the serial collector, and with G1. */
  @ParameterizedTest
  @ValueSource(strings = {"128m", "400m"})
  void aNodeOutlivesOneHugeAllocationButNotAFullHeap(String memory) throws Exception {
    start(memory);

    order(Hog.Feat.ASK_FOR_TOO_MUCH_AT_ONCE);
    Thread.sleep(Duration.ofMillis(1500));
    assertThat(node.isReady()).isTrue();

    order(Hog.Feat.FILL_THE_HEAP_AND_LET_GO);
    assertStops();
  }

  @Test
  void aNodeThatDoesLittleButCollectStops() throws Exception {
    start("128m");

    order(Hog.Feat.LEAVE_ALMOST_NOTHING);

    assertStops();
  }

  private void assertStops() {
    node.process()
        .ifPresent(process -> assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1)));
    assertThat(node.log()).content().contains("Stopping, since", "OutOfMemoryError");
  }

  private void order(Hog.Feat feat) throws IOException, InterruptedException {
    Path file = Files.createFile(folder.resolve(feat.name()));
    while (Files.exists(file)) {
      Thread.sleep(10);
    }
  }

  private void start(String memory) throws Exception {
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String file =
        """
        name: cafe
        replicas: 1
        jars: [{path: '%s'}]
        services: [{name: cafe}]
        nodes: [{name: only, port: %d, peerPort: %d, memory: %s}]
        """
            .formatted(classes, Ports.reserve(), Ports.reserve(), memory);
    var local = LocalCluster.of(Files.writeString(folder.resolve("cluster.yaml"), file));
    local.createSecrets();
    node = local.node("only");
    node.start(
        process ->
            Collections.replaceAll(
                process.command(), NodeMain.class.getName(), Hog.class.getName()));
    local.awaitReady(_ -> {});
  }
}
