package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a restore from before it joined, a node has its file, and the cluster no record of it. */
@Timeout(180)
class ForgottenJoinerTest {
  static Cluster joinerOf(ShopCluster shop, Path folder) throws IOException {
    var order =
        new Orders.Join("127.0.0.1", null, Ports.reserve(), Ports.reserve(), null, null, "", "");
    return ClusterFile.read(
        Files.writeString(
            folder.resolve("joined.yaml"),
            DerivedFiles.forJoiner(shop.cluster, "j", order).source()));
  }

  private static void await(Operator operator, boolean isMember) throws InterruptedException {
    while (operator.nodes().join().node("j").isPresent() != isMember) {
      Thread.sleep(100);
    }
  }

  @Test
  void itIsAMemberOnceItRuns_unlessItWasRemoved(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        UnpickClient client = shop.client()) {
      Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
      Cluster joiner = joinerOf(shop, folder);
      try (var _ = Node.start(joiner, "j", Shop.SERVICES, () -> {})) {
        await(operator, true);
      }
      operator.removeNode("j", "It is old").join();
      await(operator, false);

      try (var _ = Node.start(joiner, "j", Shop.SERVICES, () -> {})) {
        Thread.sleep(3000);
        assertThat(operator.nodes().join().node("j")).isEmpty();
      }
    }
  }
}
