package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.local.Joining;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.topology.NodeOrders;
import dev.unpick.storage.file.Folders;
import dev.unpick.testsupport.Ports;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Joining, draining and removing nodes, where an order comes late or cannot be carried out. */
@Timeout(180)
class NodeOrdersTest {
  private static final String ONE_COPY = "replicas: 1\nservices: [{name: shop}, {name: sales}]";

  @TempDir Path folder;

  @Test
  void aLateCopyOfAnOrderUndoesNoLaterOne_andOneThatWasRefusedStaysSo() throws Exception {
    try (var shop = twoNodes()) {
      assertThat(order(shop, "n2/drain", "first")).isEqualTo(200);
      assertThat(order(shop, "n1/drain", "refused")).isEqualTo(409);
      assertThat(order(shop, "n2/undrain", "later")).isEqualTo(200);

      assertThat(order(shop, "n1/drain", "refused")).isEqualTo(409);
      assertThat(order(shop, "n2/drain", "first")).isEqualTo(200);

      assertThat(shop.awaitAnswer(0, "/v1/nodes", "n2")).doesNotContain("draining", "drained");
    }
  }

  @Test
  void aDrainIsRefusedIfOnlyADeadNodeIsFree() throws Exception {
    String layout =
        """
        replicas: 1
        coordinator: {placement: [n1]}
        services: [{name: shop, placement: [[n1]]}, {name: sales, placement: [[n1]]}]
        """;
    try (var shop = new ShopCluster(folder, 2, "replaceAfterSeconds: 3", layout).start()) {
      shop.awaitAnswer(0, "/v1/nodes", "\"version\":[1-9]");
      shop.stop("n2");
      shop.awaitAnswer(0, "/v1/nodes", "\"dead\"");

      assertThat(order(shop, "n1/drain", "key")).isEqualTo(409);
    }
  }

  @Test
  void aRemovedNodeSendsThoseWhoAskAboutNodesToAnother() throws Exception {
    try (var shop = twoNodes()) {
      order(shop, "n2/remove", "key");

      assertThat(shop.awaitAnswer(1, "/v1/nodes", "removed")).contains("unavailable");
      var local = new LocalCluster(shop.cluster);
      StoredCluster.await("up and restart to leave it out", () -> local.members().size() == 1);
    }
  }

  @Test
  void aNewPeerPortReachesTheTopology_whichIsAllThatJoinedNodesHave() throws Exception {
    try (var shop = twoNodes()) {
      NodeSpec node = shop.cluster.nodeOrThrow("n2");
      int port = Ports.reserve();
      Path file = shop.cluster.file();
      Files.writeString(
          file,
          Files.readString(file).replace("peerPort: " + node.peerPort(), "peerPort: " + port));

      shop.restart("n2", Shop.SERVICES);

      StoredCluster.await(
          "the new port",
          () -> TopologyCache.read(node.data()).node("n2").map(Member::peerPort).orElse(0) == port);
    }
  }

  @Test
  void joiningAgainWithOtherOptionsIsRefused(@TempDir Path machine) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "")) {
      var joiner = shop.joiner();
      Path file = Files.copy(joiner.file(), machine.resolve("cluster.yaml"));
      int port = joiner.nodeOrThrow("j").port();
      NodeSpec member = ClusterFile.read(file).nodeOrThrow("j");
      TopologyCache.save(
          Files.createDirectories(member.data()), ClusterTopology.NONE.withNode(member.asMember()));
      URI seed = shop.cluster.urls().getFirst();
      BiFunction<Integer, String, Joining> with =
          (at, zone) -> new Joining(machine, seed, "j", "127.0.0.1", null, at, null, zone, "512M");

      assertThat(with.apply(port, null).join()).isEqualTo(file);
      assertThatThrownBy(with.apply(port + 2, null)::join).hasMessageContaining("--port " + port);
      assertThatThrownBy(with.apply(port, "b")::join).hasMessageContaining("--zone");
    }
  }

  @Test
  void aNodeThatCannotStartIsNoMember_andMayTryOtherOptions(@TempDir Path machine)
      throws Exception {
    try (var shop = new ShopCluster(folder, 1, "").start();
        UnpickClient client = shop.client();
        var taken = new ServerSocket(Ports.reserve(), 1, InetAddress.getLoopbackAddress())) {
      Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
      Files.createSymbolicLink(machine.resolve("secrets"), shop.cluster.secrets());
      URI seed = shop.cluster.urls().getFirst();
      int peerPort = Ports.reserve();
      IntFunction<Joining> on =
          port -> new Joining(machine, seed, "j", "127.0.0.1", null, port, peerPort, null, null);

      Cluster unfit = ClusterFile.read(on.apply(taken.getLocalPort()).join());
      assertThatThrownBy(() -> Node.start(unfit, "j", Shop.SERVICES, () -> {}))
          .hasMessageContaining("" + taken.getLocalPort());
      Thread.sleep(2000);
      assertThat(operator.nodes().join().node("j")).isEmpty();

      assertThat(TopologyCache.read(unfit.nodeOrThrow("j").data()).node("n1")).isPresent();

      for (int round = 0; round < 2; round++) {
        Cluster fit = ClusterFile.read(on.apply(Ports.reserve()).join());
        try (var _ = Node.start(fit, "j", Shop.SERVICES, () -> {})) {
          StoredCluster.await(
              "it is a member", () -> operator.nodes().join().node("j").isPresent());
        }
        operator.removeNode("j", "It is to move").join();
        StoredCluster.await("it is gone", () -> operator.nodes().join().node("j").isEmpty());
        Folders.delete(fit.nodeOrThrow("j").data());
      }
    }
  }

  @Test
  void aRefusalOfADeploymentGoesWithItsNode() {
    var node = new Member("j", "host", 1, 2, "", false, Member.Origin.JOINED, Member.State.ACTIVE);
    var refused = new ClusterTopology.Proposal(new Rollout(1, 1, ""), Map.of("j", "No token"));
    ClusterTopology topology = ClusterTopology.NONE.withNode(node).withProposal(refused);

    assertThat(NodeOrders.setState(topology, "j", Member.State.REMOVING, _ -> false).proposal())
        .isNull();
  }

  private ShopCluster twoNodes() throws Exception {
    var shop = new ShopCluster(folder, 2, "", ONE_COPY).start();
    Path data = shop.cluster.nodeOrThrow("n1").data();
    StoredCluster.await("the topology", () -> TopologyCache.read(data).groups().size() == 3);
    return shop;
  }

  private static int order(ShopCluster shop, String path, String key) throws Exception {
    String token = shop.token("olga", Role.OPERATOR);
    String body = "{\"reason\": \"A test\"}";
    int status;
    do {
      status =
          shop.send(token, "POST", "/v1/nodes/" + path, body, "Idempotency-Key", key).statusCode();
    } while (status == 503);
    return status;
  }

  @Test
  void ofTwoSidesOfAResumeTheOneWithTheLaterOrderWins() {
    ClusterTopology common = ClusterTopology.NONE.withAnswer(1, false, 100).next(100);
    ClusterTopology healed = common.next(200).next(500).withAnswer(2, true, 600).next(600);
    ClusterTopology deployedTo = common.withAnswer(3, false, 300).next(300);

    assertThat(deployedTo.stamp().isAfter(healed.stamp())).isTrue();
    assertThat(healed.stamp().isAfter(deployedTo.stamp())).isFalse();
  }
}
