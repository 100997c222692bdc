package dev.unpick.node;

import static dev.unpick.node.KeptCodeTest.amount;
import static dev.unpick.node.KeptCodeTest.build;
import static dev.unpick.node.KeptCodeTest.post;
import static dev.unpick.node.KeptCodeTest.quote;
import static dev.unpick.node.KeptCodeTest.save;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.Json;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.deploy.AcceptedRollout;
import dev.unpick.node.deploy.LocalRollout;
import dev.unpick.node.deploy.Uploader;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.upgrade.BuildCheck;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How nodes take up what `unpick deploy` has sent. */
@Timeout(300)
class RolloutTest {
  static final String TEA = "{'service':'shop','table':'items','key':'tea','fields':{'price':400}}";

  @TempDir Path folder;

  @BeforeEach
  void buildTheClasses() throws IOException {
    build(folder, KeptCodeTest.Fees.class);
  }

  @Test
  void aDeploymentAddsAServiceToNodesWhoseFilesLackIt_andToOneThatLosesItsDisk() throws Exception {
    var nodes = new HashMap<String, RestartingNode>();
    try (var shop =
        new ShopCluster(
            folder,
            3,
            "jars: [{path: classes, settings: {fee: '0'}}]",
            "services: [{name: shop}]")) {
      Path file = shop.cluster.file();
      for (NodeSpec node : shop.cluster.nodes()) {
        nodes.put(node.name(), run(file, node.name()));
      }
      post(shop, "ann", "insert", TEA);
      String next =
          Files.readString(file)
              .replace("'0'", "'50'")
              .replace("{name: shop}", "{name: shop}, {name: sales}");
      try (UnpickClient client = shop.client()) {
        Operator operator = client.operator(shop.token("olga", Role.OPERATOR));
        Uploader.deploy(
            ClusterFile.read(Files.writeString(folder.resolve("next.yaml"), next)),
            operator,
            "Add sales");
        awaitDeployment(operator);

        requireNonNull(nodes.get("n1")).close();
        Folders.delete(shop.cluster.nodeOrThrow("n1").data());
        nodes.put("n1", run(file, "n1"));
        awaitDeployment(operator);
        quote(shop, "new");
        assertThat(amount(shop, "new")).isEqualTo(450);

        assertThatThrownBy(() -> Uploader.deploy(shop.cluster, operator, "Drop sales"))
            .hasMessageContaining("services may only be added");
      }
    } finally {
      nodes.values().parallelStream().forEach(RestartingNode::close);
    }
  }

  /** Only n1 obeys the order to restart, so the new service is not founded. */
  @Test
  void aDeploymentWhoseNewServiceNeverStartedIsRolledBack_andMadeAgain() throws Exception {
    var nodes = new ArrayList<RestartingNode>();
    try (var shop =
        new ShopCluster(
            folder,
            3,
            "jars: [{path: classes, settings: {fee: '0', shopOnly: 'yes'}}]",
            "services: [{name: shop}]")) {
      Path file = shop.cluster.file();
      String withSales =
          Files.readString(file)
              .replace(", shopOnly: 'yes'", "")
              .replace("{name: shop}", "{name: shop}, {name: sales}");
      Cluster next = ClusterFile.parse(file, withSales.getBytes(UTF_8));
      nodes.add(run(file, "n1"));
      try (var _ = Node.startFromJars(shop.cluster, "n2", () -> {});
          var _ = Node.startFromJars(shop.cluster, "n3", () -> {})) {
        post(shop, "ann", "insert", TEA);
        deploy(shop, next);
        Path data = shop.cluster.nodeOrThrow("n1").data();
        while (LayoutRecord.readFrom(data).services().size() < 2) {
          Thread.sleep(100);
        }

        deploy(shop, shop.cluster);
      }

      nodes.addAll(List.of(run(file, "n2"), run(file, "n3")));
      awaitRelease(shop, shop.cluster);
      deploy(shop, shop.cluster);
      nodes.removeLast().close();
      try (var _ = Node.startFromJars(shop.cluster, "n3", () -> {})) {
        deploy(shop, next);
        Path data = shop.cluster.nodeOrThrow("n3").data();
        long release = Fingerprint.of(next.jars());
        StoredCluster.await(
            "the second try", () -> TopologyCache.read(data).rollout().release() == release);
        deploy(shop, shop.cluster);
      }
      nodes.add(run(file, "n3"));
      deploy(shop, next);
      awaitRelease(shop, next);
      quote(shop, "new");
      assertThat(amount(shop, "new")).isEqualTo(400);
    } finally {
      nodes.parallelStream().forEach(RestartingNode::close);
    }
  }

  static void deploy(ShopCluster shop, Cluster file) throws IOException {
    try (UnpickClient client = shop.client()) {
      Uploader.deploy(file, client.operator(shop.token("olga", Role.OPERATOR)), "Test");
    }
  }

  private static void awaitRelease(ShopCluster shop, Cluster file) throws Exception {
    for (NodeSpec node : file.nodes()) {
      while (new KeptCode(node.data()).unchanged(file.jars()).isEmpty()) {
        Thread.sleep(100);
      }
    }
    try (UnpickClient client = shop.client()) {
      awaitDeployment(client.operator(shop.token("olga", Role.OPERATOR)));
    }
  }

  static RestartingNode run(Path file, String name) throws IOException {
    var node = new RestartingNode(ClusterFile.read(file), name, false);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                node.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    return node;
  }

  private static void awaitDeployment(Operator operator) throws InterruptedException {
    for (ClusterStatus status = operator.status().join();
        !status.allLed()
            || status.groups().size() < 3
            || status.groups().stream().anyMatch(it -> !it.troubles().isEmpty());
        status = operator.status().join()) {
      Thread.sleep(100);
    }
  }

  @Test
  void onceThereIsADeploymentOnlyAnotherChangesWhatANodeRuns() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      Cluster own = shop.cluster;
      NodeSpec node = own.nodeOrThrow("n1");
      Rollout rollout = rolloutOfAFee(own, node);

      new LocalRollout(own, node).keepUp(ClusterTopology.NONE.withRollout(rollout), () -> {});
      assertThat(Fingerprint.of(new LocalRollout(own, node).started().jars()))
          .isEqualTo(rollout.release());
      assertThat(new LocalRollout(own, node).trouble()).isEmpty();

      String mail =
          "\nconnectors: {post: {type: smtp, host: localhost, port: 1, from: a@example.com}}\n";
      assertPassedOver(
          ClusterFile.parse(own.file(), (Files.readString(own.file()) + mail).getBytes(UTF_8)),
          node);
      Cluster edited = withFee(own, 70);
      assertPassedOver(edited, node);

      new LocalRollout(edited, node)
          .keepUp(ClusterTopology.NONE.withRollout(rolloutOf(2, edited, node)), () -> {});
      var restarted = new LocalRollout(edited, node);
      assertThat(Fingerprint.of(restarted.started().jars()))
          .isEqualTo(Fingerprint.of(edited.jars()));
      assertThat(restarted.trouble()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfTheDeployedFileDoesNotBringTheOldJarBack(boolean byTheLastRelease) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      new KeptCode(node.data()).keep(Fingerprint.of(shop.cluster.jars()), shop.cluster.jars());
      save(folder, "added", new byte[1]);
      Rollout rollout = rolloutOfAFee(shop.cluster, node);
      Files.delete(folder.resolve("classes/added"));
      new LocalRollout(shop.cluster, node)
          .keepUp(ClusterTopology.NONE.withRollout(rollout), () -> {});

      if (byTheLastRelease) {
        Path note = node.data().resolve("deployed.json");
        ObjectNode members = Json.read(Files.readString(note), ObjectNode.class);
        members.put("missed", false).putArray("pastPieces").add(1);
        members.withObject("rollout").putArray("replacements").add(1);
        Files.writeString(note, Json.write(members));
      }

      Cluster copied = ClusterFile.parse(shop.cluster.file(), rollout.file().getBytes(UTF_8));

      Files.createFile(folder.resolve("new.jar"));
      String longer =
          Files.readString(shop.cluster.file())
              .replace("jars: [", "jars: [{path: new.jar, settings: {a: b}}, ");
      Cluster shifted = ClusterFile.parse(shop.cluster.file(), longer.getBytes(UTF_8));

      assertPassedOver(shifted, node);
      assertPassedOver(copied, node);
    }
  }

  @Test
  void aNodeDoesNotStartWithWhatItHasOnlyChecked() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      var proposal = new ClusterTopology.Proposal(rolloutOfAFee(shop.cluster, node), Map.of());
      var local = new LocalRollout(shop.cluster, node);

      local.keepUp(ClusterTopology.NONE.withProposal(proposal), () -> {});

      assertThat(local.code().stage()).isEqualTo(NodeReport.Stage.READY);
      assertThat(new LocalRollout(shop.cluster, node).started()).isEqualTo(shop.cluster);
    }
  }

  @Test
  void aNodeThatMissedADeploymentRestartsOutOfTurn() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      var topology = ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node));
      var local = new LocalRollout(shop.cluster, node);

      local.keepUp(topology, () -> {});

      assertThat(local.hasMissed(topology)).isTrue();
      assertThat(CompletableFuture.runAsync(local::awaitRestart))
          .succeedsWithin(Duration.ofMinutes(1));
      assertThat(new LocalRollout(shop.cluster, node).hasMissed(topology)).isFalse();
    }
  }

  @Test
  void oneThatCannotAskTheCoordinatorDoesNotDenyAServiceForGood() throws Exception {
    try (var shop = new ShopCluster(folder, 3, "").start()) {
      String token = shop.token("ann", Role.AGENT);
      String body = "{\"service\":\"later\",\"table\":\"t\",\"key\":\"k\"}";
      List.of("n1", "n2", "n3").forEach(shop::stop);
      shop.start("n1");

      // It stops asking after about ten seconds.
      for (int tries = 0; tries < 130; tries++) {
        assertThat(shop.send(token, "POST", "/v1/get", body).statusCode()).isEqualTo(503);
        Thread.sleep(100);
      }

      shop.start("n2");
      while (shop.send(token, "POST", "/v1/get", body).statusCode() != 404) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void theMachineThatDeploysDoesNotGoBackToItsEarlierFile() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      var local = new LocalRollout(shop.cluster, node);
      local.takeUp(withFee(shop.cluster, 50));
      local.keepUp(ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node)), () -> {});

      assertPassedOver(shop.cluster, node);
    }
  }

  @Test
  void aNodeThatWasAwayInARollbackStarts_andCatchesUp() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      var local = new LocalRollout(shop.cluster, node);
      local.takeUp(withFee(shop.cluster, 50));
      local.keepUp(ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node)), () -> {});
      var rollback = ClusterTopology.NONE.withRollout(rolloutOf(2, shop.cluster, node));

      new LocalRollout(shop.cluster, node).keepUp(rollback, () -> {});

      var restarted = new LocalRollout(shop.cluster, node);
      assertThat(Fingerprint.of(restarted.started().jars()))
          .isEqualTo(Fingerprint.of(shop.cluster.jars()));
      assertThat(restarted.trouble()).isEmpty();
    }
  }

  @Test
  void anEditOfOneSettingTakesBackNoOtherThatWasDeployed() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      new LocalRollout(shop.cluster, node)
          .keepUp(ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node)), () -> {});
      Path file = shop.cluster.file();
      String edited = Files.readString(file).replace("fee: '0'", "fee: '0', other: x");

      assertPassedOver(ClusterFile.parse(file, edited.getBytes(UTF_8)), node);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fee: '50'", "fee: '70'"})
  void norDoesAFileFromBeforeTheLastDeployment(String settings) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      String first = Files.readString(shop.cluster.file());
      Function<String, Cluster> with =
          it ->
              ClusterFile.parse(shop.cluster.file(), first.replace("fee: '0'", it).getBytes(UTF_8));
      var local = new LocalRollout(shop.cluster, node);
      local.keepUp(ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node)), () -> {});
      Cluster last = with.apply(settings.contains("50") ? "fee: '60'" : "fee: '60', added: x");
      local.keepUp(ClusterTopology.NONE.withRollout(rolloutOf(2, last, node)), () -> {});

      assertPassedOver(with.apply(settings), node);
    }
  }

  @Test
  void aRolledBackServiceIsEmpty_namesNoNode_andIsNotSlippedInBeforeAnother() throws Exception {
    String sales = "{name: sales, placement: [[n1]]}";
    try (var shop =
        new ShopCluster(folder, 1, "", "replicas: 1\nservices: [{name: shop}, " + sales + "]")) {
      Path file = shop.cluster.file();
      String first = Files.readString(file);
      Function<String, Cluster> deployedWith =
          other -> {
            String given =
                ClusterFile.parse(file, first.replace(sales, other).getBytes(UTF_8)).source();
            return ClusterFile.parse(
                file,
                DerivedFiles.withRolledBack(given, shop.cluster, (_, _) -> false).getBytes(UTF_8));
          };

      Cluster back = deployedWith.apply("");

      assertThat(back.catalog(Shop.SERVICES).serviceOrThrow("sales").service().tables()).isEmpty();
      assertThat(back.groups().getLast().automatic()).isTrue();
      assertThat(deployedWith.apply("{name: returns}").services())
          .extracting(Cluster.ServiceSpec::name)
          .containsExactly("shop", "returns");
      assertThatThrownBy(
              () -> DerivedFiles.withRolledBack(back.source(), shop.cluster, (_, _) -> true))
          .hasMessageContaining("sales has run");
    }
  }

  @Test
  void aMachineMayBeGivenTheDeployedFile_thoughThatLacksIt() throws Exception {
    String jars = "jars: [{path: classes, settings: {fee: '0'}}]";
    try (var shop = new ShopCluster(folder, 1, jars, "replicas: 1\nservices: [{name: shop}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      String extended =
          Files.readString(shop.cluster.file())
              .replace("{name: shop}", "{name: shop}, {name: sales, rolledBack: true}");
      Cluster deployed =
          withFee(ClusterFile.parse(shop.cluster.file(), extended.getBytes(UTF_8)), 50);
      new LocalRollout(shop.cluster, node)
          .keepUp(ClusterTopology.NONE.withRollout(rolloutOf(1, deployed, node)), () -> {});

      var restarted = new LocalRollout(withFee(shop.cluster, 50), node);

      assertThat(restarted.started().services()).isEqualTo(deployed.services());
      assertThat(restarted.trouble()).isEmpty();
    }
  }

  @Test
  void norDoesItRunFromTheNodesCopyOfTheJars() throws Exception {
    String jars = "jars: [{path: classes, settings: {fee: '0'}}]";
    String layout = "replicas: 1\nservices: [{name: shop}, {name: sales, rolledBack: true}]";
    try (var shop = new ShopCluster(folder, 1, jars, layout).startFromJars()) {
      String row = "{'service':'sales','table':'quotes','key':'k','fields':{}}".replace('\'', '"');

      var answer =
          shop.send(
              shop.token("ann", Role.STAFF), "POST", "/v1/insert", row, "Idempotency-Key", "k");

      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(404);
    }
  }

  @Test
  void filesThatWereReplacedByHandGiveWayToNoMissedDeploymentUnasked() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      new LocalRollout(shop.cluster, node).keepUp(ClusterTopology.NONE, () -> {});
      var elsewhere = ClusterTopology.NONE.withRollout(rolloutOfAFee(shop.cluster, node));
      Cluster edited = withFee(shop.cluster, 70);

      new LocalRollout(edited, node).keepUp(elsewhere, () -> {});

      var local = new LocalRollout(edited, node);
      local.keepUp(elsewhere, () -> {});
      assertThat(local.started()).isEqualTo(edited);
      assertThat(local.code().refusal()).contains("replaced by hand", "unpick deploy");
      assertThat(local.bars(1, elsewhere)).isTrue();

      Rollout chosen = rolloutOf(2, withFee(shop.cluster, 50), node);
      local.keepUp(
          elsewhere.withProposal(new ClusterTopology.Proposal(chosen, Map.of())), () -> {});
      local.keepUp(elsewhere.withRollout(chosen), () -> {});
      assertThat(Fingerprint.of(new LocalRollout(edited, node).started().jars()))
          .isEqualTo(chosen.release());
    }
  }

  @Test
  void aNodeThatCannotRunWhatItHasMissedLeadsOnlyTheCoordinator() throws Exception {
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: classes, settings: {fee: '0'}}]")) {
      NodeSpec node = shop.cluster.nodeOrThrow("n1");
      LayoutRecord.save(shop.cluster, node);
      Rollout sound = rolloutOfAFee(shop.cluster, node);
      var unfit =
          new Rollout(1, sound.release(), sound.file().replace("partitions: 2", "partitions: 3"));
      var topology = ClusterTopology.NONE.withRollout(unfit);
      var local = new LocalRollout(shop.cluster, node);
      assertThat(local.bars(0, topology)).isTrue();

      local.keepUp(topology, () -> {});

      assertThat(local.bars(0, topology)).isFalse();
      assertThat(local.bars(1, topology)).isTrue();
    }
  }

  /** As release 0.6.0 allowed. A node that listens on another name counts as on its own machine. */
  @Test
  void aNewDiskTakesUpADeployedServiceThatNamesNoPartitions() throws Exception {
    String settings = "tls: false\njars: [{path: classes, settings: {fee: '0'}}]";
    try (var shop = new ShopCluster(folder, 1, settings, "replicas: 1\nservices: [{name: shop}]")) {
      Path file = shop.cluster.file();
      String text = Files.readString(file).replace("peerPort:", "listen: LOCALHOST, peerPort:");
      Cluster own = ClusterFile.read(Files.writeString(file, text));
      NodeSpec node = own.nodeOrThrow("n1");
      LayoutRecord.save(own, node);
      String wider = text.replace("{name: shop}", "{name: shop}, {name: sales}");
      Rollout deployed = rolloutOf(1, ClusterFile.parse(file, wider.getBytes(UTF_8)), node);
      var local = new LocalRollout(own, node);
      assertThatThrownBy(() -> local.check(deployed)).hasMessageContaining("must name its");

      local.keepUp(ClusterTopology.NONE.withRollout(deployed), () -> {});

      assertThat(local.code().stage()).isEqualTo(NodeReport.Stage.READY);
      Node.startFromJars(own, "n1", () -> {}).close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "backup: {url: 'http://127.0.0.1:1/bucket/x?region=r'} | UNPICK_BACKUP_ACCESS_KEY",
        "tls: true | This cluster uses TLS",
        "oidc: {issuer: 'http://127.0.0.1:1', clientId: c, groups: []} | oidc.groups"
      })
  void theChecksOfAnUpgradeAndOfADeploymentRefuseWhatAStartDoes(String setting, String mistake)
      throws Exception {
    String settings = setting + "\njars: [{path: classes, settings: {fee: '0'}}]";
    try (var shop = new ShopCluster(folder, 1, settings)) {
      Cluster own = shop.cluster;
      NodeSpec node = own.nodeOrThrow("n1");

      assertThatThrownBy(() -> Node.startFromJars(own, "n1", () -> {}))
          .hasMessageContaining(mistake);
      assertThatThrownBy(() -> BuildCheck.run(own, "n1", null, _ -> {}))
          .hasMessageContaining(mistake);
      assertThatThrownBy(() -> new LocalRollout(own, node).check(rolloutOfAFee(own, node)))
          .hasMessageContaining(mistake);
    }
  }

  /** The node must run the deployment, and say why, also after another restart. */
  private static void assertPassedOver(Cluster own, NodeSpec node) throws IOException {
    String note = Files.readString(node.data().resolve("deployed.json"));
    Rollout deployed = Json.read(note, AcceptedRollout.class).rollout();
    var first = new LocalRollout(own, node);
    first.keepUp(ClusterTopology.NONE.withRollout(deployed), () -> {});
    var second = new LocalRollout(own, node);

    assertThat(List.of(first, second))
        .allMatch(it -> Fingerprint.of(it.started().jars()) == deployed.release())
        .allMatch(it -> it.started().connectors().isEmpty());
    assertThat(second.trouble()).isEqualTo(first.trouble());
    assertThat(first.trouble().orElseThrow()).contains("Only `unpick deploy` changes it");
  }

  private static Cluster withFee(Cluster own, int fee) {
    return ClusterFile.parse(
        own.file(), own.source().replace("\"0\"", "\"" + fee + "\"").getBytes(UTF_8));
  }

  private static Rollout rolloutOfAFee(Cluster own, NodeSpec node) throws IOException {
    return rolloutOf(1, withFee(own, 50), node);
  }

  private static Rollout rolloutOf(long serial, Cluster deployed, NodeSpec node)
      throws IOException {
    long release = Fingerprint.of(deployed.jars());
    new KeptCode(node.data()).store(release, KeptCode.pack(release, deployed.jars()));
    return new Rollout(serial, release, deployed.source());
  }
}
