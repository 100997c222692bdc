package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.testsupport.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that no peer can reach may still reach the backup. */
@Timeout(180)
class CutOffNodeTest {
  @Test
  void aResumeIsRefusedWhileANodeThatItNamesUploads(@TempDir Path folder) throws Exception {
    Files.createDirectory(folder.resolve("backup"));
    try (var shop = new ShopCluster(folder, 3, "backup: {url: backup}").start()) {
      NewDisksTest.sell(shop);
      shop.stop("n1");
      shop.stop("n2");
      shop.stop("n3");
      String gone = "\"gone\": [\"n2\", \"n3\"],";
      Cluster apart = cutOffFromTheFirst(shop.cluster);
      shop.start("n1");
      try (var _ = Node.start(apart, "n2", Shop.SERVICES, () -> {});
          var _ = Node.start(apart, "n3", Shop.SERVICES, () -> {})) {
        shop.awaitAnswer(1, "/v1/admin/groups/1", "\"state\":\"leader");

        assertThat(NewDisksTest.order(shop, "groups/1/resume", gone).body())
            .contains("still uploads to the backup");
      }

      assertThat(NewDisksTest.order(shop, "groups/1/resume", gone).statusCode()).isEqualTo(200);
    }
  }

  /** In this file every node has another port for its peers. */
  private static Cluster cutOffFromTheFirst(Cluster cluster) throws Exception {
    String text = Files.readString(cluster.file());
    for (var node : cluster.nodes()) {
      text = text.replace("peerPort: " + node.peerPort(), "peerPort: " + Ports.reserve());
    }
    return ClusterFile.read(Files.writeString(cluster.file().resolveSibling("apart.yaml"), text));
  }
}
