package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.testsupport.KnownBug;
import dev.unpick.testsupport.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a restore from before it joined, a node has its file, and the cluster no record of it. */
@Timeout(180)
class ForgottenJoinerTest {
  @Test
  void itIsAMemberOnceItRuns(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start()) {
      var order =
          new Orders.Join("127.0.0.1", null, Ports.reserve(), Ports.reserve(), null, null, "", "");
      Path file =
          Files.writeString(
              folder.resolve("joined.yaml"),
              DerivedFiles.forJoiner(shop.cluster, "j", order).source());

      try (var _ = Node.start(ClusterFile.read(file), "j", Shop.SERVICES, () -> {});
          UnpickClient client = shop.client()) {
        NodeList nodes = client.operator(shop.token("olga", Role.OPERATOR)).nodes().join();

        KnownBug.stillBreaks(() -> assertThat(nodes.node("j")).isPresent());
      }
    }
  }
}
