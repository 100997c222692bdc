package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.auth.Founders;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.replication.disk.Mark;
import dev.unpick.storage.file.Folders;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes with empty folders cannot tell whether their cluster is new. */
@Timeout(180)
class NewDisksTest {
  @TempDir Path folder;

  @Test
  void aDrainedNodeFoundsNoSecondCluster() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        UnpickClient client = shop.client()) {
      sell(shop);
      Cluster joiner = shop.joiner();
      try (var _ = Node.start(joiner, "j", Shop.SERVICES, () -> {})) {
        Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
        shop.awaitAnswer(0, "/v1/nodes", "\"j\"");
        await(operator.drainNode("n1", "A new disk"));
        shop.awaitAnswer(0, "/v1/nodes", "drained");
      }
      wipe(shop, "n1");

      shop.start("n1");

      assertIsLost(shop, 0, 0);
      try (var _ = Node.start(joiner, "j", Shop.SERVICES, () -> {})) {
        assertThat(sell(shop)).isEqualTo(2);
      }
    }
  }

  @Test
  void aJoinedNodeTellsNewDisksOfItself_thoughThereIsNoCoordinator() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start()) {
      Cluster joiner = shop.joiner();
      try (var _ = Node.start(joiner, "j", Shop.SERVICES, () -> {})) {
        Path data = joiner.nodeOrThrow("j").data();
        StoredCluster.await("its copy", () -> TopologyCache.read(data).node("j").isPresent());
        wipe(shop, "n1");

        shop.start("n1");

        Path empty = shop.cluster.nodeOrThrow("n1").data();
        StoredCluster.await("n1 to know j", () -> TopologyCache.read(empty).node("j").isPresent());
      }
    }
  }

  @Test
  void aGroupThatHasLostItsDiskDoesNotStartEmpty_thoughItStartsFirst() throws Exception {
    String layout =
        """
        replicas: 1
        coordinator: {placement: [n1]}
        services: [{name: shop, placement: [[n2]]}, {name: sales, placement: [[n1]]}]
        """;
    try (var shop = new ShopCluster(folder, 2, "", layout).start()) {
      sell(shop);
      Path noted = LayoutRecord.foundedFile(shop.cluster.nodeOrThrow("n1").data(), 1);
      StoredCluster.await("n1 to know of it", () -> Files.exists(noted));
      shop.stop("n1");
      wipe(shop, "n2");

      shop.start("n2");
      shop.awaitAnswer(1, "/v1/admin/groups/1", "\\[n1]|\"state\":\"leader");
      shop.start("n1");

      shop.awaitAnswer(1, "/v1/nodes", "\"up\"");
      assertIsLost(shop, 1, 1);
    }
  }

  @Test
  void aClusterThatHasLostEveryDiskStartsOnlyAsALoss() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start()) {
      sell(shop);
      wipe(shop, "n1");
      shop.start("n1");

      for (int group = 0; group < shop.cluster.groups().size(); group++) {
        assertIsLost(shop, 0, group);
        order(shop, "groups/" + group + "/resume", "\"gone\": [], \"startEmpty\": true,");
      }

      assertThat(sell(shop)).isOne();
      shop.awaitAnswer(0, "/v1/questions", "history-lost");
    }
  }

  @Test
  void withoutPermitsAnOperatorFoundsTheCluster_once() throws Exception {
    try (var shop = new ShopCluster(folder, 3, "")) {
      for (NodeSpec node : shop.cluster.nodes()) {
        Founders.spend(node.data());
        shop.start(node.name());
      }
      assertIsLost(shop, 0, 0);

      assertThat(order(shop, "found", "").statusCode()).isEqualTo(200);

      assertThat(sell(shop.onceHealthy())).isOne();
      assertThat(shop.awaitAnswer(0, "/v1/repairs", "repairs")).contains("[]");
      assertThat(order(shop, "found", "").body()).contains("founded already");
    }
  }

  @Test
  void aResumeCanNameADeadNodeThatHoldsNoReplica() throws Exception {
    String layout =
        """
        coordinator: {placement: [n1, n2, n3]}
        services: [{name: shop, placement: [[n1, n2, n3]]}, {name: sales, placement: [[n2]]}]
        """;
    try (var shop = new ShopCluster(folder, 3, "", layout).start()) {
      sell(shop);
      try (var _ = Node.start(shop.joiner(), "j", Shop.SERVICES, () -> {})) {
        for (NodeSpec node : shop.cluster.nodes()) {
          StoredCluster.await("j", () -> TopologyCache.read(node.data()).node("j").isPresent());
        }
      }
      for (NodeSpec node : shop.cluster.nodes()) {
        shop.stop(node.name());
        try (var mark =
            new Mark(
                Mark.defaultFolder(), LayoutRecord.replicaFolder(node.data(), 1).resolve("raft"))) {
          mark.erase();
        }
      }
      Folders.delete(LayoutRecord.replicaFolder(shop.cluster.nodeOrThrow("n1").data(), 1));
      for (NodeSpec node : shop.cluster.nodes()) {
        shop.start(node.name());
      }
      shop.awaitAnswer(0, "/v1/admin/groups/1", "(hear from \\[j].*){3}");

      var answer = order(shop, "groups/1/resume", "\"gone\": [\"j\"],");

      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
      assertThat(sell(shop)).isEqualTo(2);
    }
  }

  private static void wipe(ShopCluster shop, String node) {
    shop.stop(node);
    Folders.delete(shop.cluster.nodeOrThrow(node).data());
  }

  private static void assertIsLost(ShopCluster shop, int node, int group) throws Exception {
    assertThat(shop.awaitAnswer(node, "/v1/admin/groups/" + group, "\"state\":\"(lost|leader)\""))
        .containsIgnoringCase("\"state\":\"lost\"");
  }

  static HttpResponse<String> order(ShopCluster shop, String path, String members)
      throws Exception {
    String body = "{" + members + " \"reason\": \"A test\"}";
    return shop.send(shop.token("olga", Role.OPERATOR), "POST", "/v1/admin/" + path, body);
  }

  /** Returns how many have been sold. */
  static int sell(ShopCluster shop) {
    try (UnpickClient client = shop.client()) {
      String clerk = shop.token("clerk", Role.STAFF);
      await(client.write(clerk, Request.invoke(Shop.SELL, new Shop.Sell("tea", 1, null))));
      return await(client.get(clerk, Request.get("shop", "items", "tea")))
          .fields()
          .path("sold")
          .asInt();
    }
  }
}
