package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.StateFolder;
import dev.unpick.node.Node;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.services.Fuel;
import dev.unpick.testsupport.Ports;
import dev.unpick.verify.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code unpick verify} on two nodes that run their service from a jar, and keep a backup. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init") // They are set before all tests.
class VerifyCommandTest {
  private final List<Node> nodes = new ArrayList<>();
  private Path folder;
  private Cluster cluster;
  private String home;

  @BeforeAll
  void repairAPrice(@TempDir Path temporary) throws Exception {
    folder = temporary;
    home = System.setProperty("user.home", folder.toString());
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String file =
        """
        name: cafe
        replicas: 1
        tls: true
        jars: [{path: '%s', settings: {rates: '%s', menus: '%s'}}]
        backup: {url: '%s'}
        services: [{name: cafe, partitions: 2, placement: [[n1], [n2]]}]
        nodes:
          - {name: n1, port: %s, peerPort: %s}
          - {name: n2, port: %s, peerPort: %s}
        """
            .formatted(
                classes,
                Files.writeString(folder.resolve("rates"), "7"),
                Files.createDirectory(folder.resolve("menus")),
                Files.createDirectory(folder.resolve("backup")),
                Ports.reserve(),
                Ports.reserve(),
                Ports.reserve(),
                Ports.reserve());
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), file));
    exits(0, "secrets", "create");
    for (String name : List.of("n1", "n2")) {
      nodes.add(Node.startFromJars(cluster, name, Fuel::refill));
    }
    // On the right price of jam, the handler never ends.
    Map.of("tea", 30, "jam", 5)
        .forEach(
            (item, price) -> {
              exits(0, "edit", "cafe.menu", item, "price=" + price, "--insert", "--as=ann");
              exits(0, "edit", "cafe.menu", item, "price=10", "--as=bot");
              exits(
                  0,
                  "call",
                  "cafe.order",
                  "{\"customer\":\"bob\",\"item\":\"" + item + "\"}",
                  "--as=ann");
            });
    exits(0, "revoke", "bot", "--apply", "--reason=Wrong");
  }

  @AfterAll
  void stop() {
    nodes.forEach(Node::close);
    System.setProperty("user.home", home);
  }

  @Test
  void theRunningClusterIsCopiedAndTheResultIsOnRecord() throws IOException {
    JsonNode found = verify(0, "live.json", "1").at("/report/verification");

    assertThat(found.get("actions"))
        .hasToString("{\"awaiting-decision\":1,\"undone\":2,\"re-executed\":1}");
    assertThat(exits(0, "audit").toString())
        .contains("a copy of all stores", "repair 1 is verified");
    assertThat(folder).isDirectoryNotContaining("glob:**/unpick-verify-*");
  }

  @Test
  void aBackupGivesTheSameResult() throws Exception {
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    while (exits(0, "backup", "list").findPath("latestMicros").asLong() < now) {
      Thread.sleep(200);
    }

    JsonNode found =
        verify(0, "backup.json", "1", "--unconfined", "--from=" + folder.resolve("backup"))
            .at("/report/verification");

    assertThat(found.get("replayedActions").asInt()).isEqualTo(6);
  }

  @Test
  void theClustersCodeDoesNotRunBesideTheSigningKey() {
    verify(0, "apart.json", "1");

    assertThat(System.getProperty(Cafe.REPLAYED_HERE)).isNull();
  }

  @Test
  void aReportThatWasChangedOrHasAnotherSignerIsRefused() throws Exception {
    verify(0, "signed.json", "1");
    Path report = folder.resolve("signed.json");
    Path own = StateFolder.of("verify").resolve("public.pem");
    Path other = folder.resolve("other.pem");
    SigningKey.readOrCreate(folder.resolve("other.key"), other);

    assertThat(check(report, own).exitCode()).isZero();
    assertThat(check(report, other).toString()).contains("was not signed with");
    assertThat(check(report, report).toString()).contains("is not an Ed25519 public key");
    Files.writeString(report, Files.readString(report).replace("\"cafe\"", "\"bank\""));
    assertThat(check(report, own).toString()).contains("was changed");
  }

  @Test
  void mistakesAreNamedAndNoReportIsReplaced() throws IOException {
    Files.writeString(folder.resolve("mine.json"), "mine");

    assertThat(verify(1, "mine.json", "1").toString()).contains("Name a new file");
    assertThat(verify(1, "none.json", "9").toString()).contains("not-found");
    assertThat(verify(2, "none.json", "1", "--at=1h").toString()).contains("go with --from");
    assertThat(folder.resolve("mine.json")).hasContent("mine");
    assertThat(folder.resolve("none.json")).doesNotExist();
  }

  private CafeCluster.Ran check(Path report, Path key) {
    return CafeCluster.run(
        cluster.file(), "verify", "check", report.toString(), "--public-key=" + key);
  }

  private JsonNode verify(int code, String out, String... arguments) {
    return exits(
        code,
        Stream.concat(
                Stream.of("verify", "--out=" + folder.resolve(out), "--folder=" + folder),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private JsonNode exits(int code, String... arguments) {
    return InProcessCafe.exits(cluster, code, arguments);
  }
}
