package dev.unpick.node;

import static dev.unpick.node.KeptCodeTest.build;
import static dev.unpick.node.KeptCodeTest.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.node.auth.Role;
import dev.unpick.node.backup.ClusterRestore;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.deploy.LocalRollout;
import dev.unpick.storage.file.Folders;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was deployed stays so through a restore. */
@Timeout(300)
class RestoredRolloutTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedConnectorDoesNotComeBack_butALaterEditHolds(boolean toBeforeTheDeployment)
      throws Exception {
    build(folder, KeptCodeTest.Fees.class);
    Files.createDirectory(folder.resolve("backup"));
    String settings =
        """
        jars: [{path: classes, settings: {fee: '0'}}]
        backup: {url: backup}
        connectors: {bank: {type: http, url: 'http://127.0.0.1:%d/old'}}
        """
            .formatted(Ports.reserve());
    try (var shop = new ShopCluster(folder, 1, settings, "replicas: 1\nservices: [{name: shop}]");
        Backup backup = Backup.open(shop.cluster.backup().url())) {
      Cluster next = paying("/new", shop.cluster);
      NodeSpec node = next.nodes().getFirst();
      Cut cut;
      try (var _ = RolloutTest.run(next.file(), "n1");
          UnpickClient client = shop.client()) {
        Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
        post(shop, "ann", "insert", RolloutTest.TEA);
        RestoreTest.backedUp(operator);
        Cut before = backup.latestCut();
        RolloutTest.deploy(shop, next);
        StoredCluster.await("the rollout", () -> TopologyCache.read(node.data()).rollout() != null);
        RestoreTest.backedUp(operator);
        cut = toBeforeTheDeployment ? before : backup.latestCut();
      }
      Folders.delete(node.data());

      if (!toBeforeTheDeployment) {
        assertThatThrownBy(() -> restore(shop.cluster, backup, cut))
            .hasMessageContaining("other connectors");
      }
      restore(next, backup, cut);

      Cluster edited = paying("/sandbox", shop.cluster);
      ClusterTopology known = TopologyCache.read(node.data());
      Cluster emptied =
          ClusterFile.parse(
              folder.resolve("emptied/cluster.yaml"),
              shop.cluster.source().replace("classes", "../classes").getBytes(UTF_8));
      assertThat(known.stamp().isAfter(ClusterTopology.NONE.stamp())).isTrue();
      assertThat(new LocalRollout(emptied, emptied.nodeOrThrow("n1")).bars(1, known)).isTrue();
      new LocalRollout(edited, node).keepUp(known, () -> {});
      var restarted = new LocalRollout(edited, node);
      assertThat(restarted.started().connectors()).isEqualTo(next.connectors());
      assertThat(restarted.trouble()).isPresent();

      try (var _ = RolloutTest.run(Files.writeString(next.file(), next.source()), "n1")) {
        StoredCluster.await("the nodes", () -> TopologyCache.read(node.data()).version() > 0);
        assertThat(TopologyCache.read(node.data()).rollout()).isEqualTo(known.rollout());
      }
    }
  }

  private static Cluster paying(String path, Cluster first) {
    return ClusterFile.parse(first.file(), first.source().replace("/old", path).getBytes(UTF_8));
  }

  private static void restore(Cluster file, Backup backup, Cut cut) throws IOException {
    new ClusterRestore(file, file.nodes(), backup, cut, System.currentTimeMillis())
        .run(false, _ -> {});
  }
}
