package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.CafeCluster.Ran;
import dev.unpick.model.Catalog;
import dev.unpick.node.Node;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands while one of two partitions is down. */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class CommandsInAnOutageTest {
  private static final String HERE = keyIn(0);
  private static final String GONE = keyIn(1);

  @TempDir Path folder;
  private Cluster cluster;
  private String home;

  private static String keyIn(int shard) {
    return Stream.iterate("k", key -> key + "k")
        .filter(key -> Catalog.shard(key, 2) == shard)
        .findFirst()
        .orElseThrow();
  }

  @BeforeEach
  void writeTheClusterFile() throws IOException {
    home = System.setProperty("user.home", folder.toString());
    String file =
        """
        name: cafe
        replicas: 1
        services: [{name: cafe, partitions: 2, placement: [[n1], [n2]]}]
        coordinator: {placement: [n1]}
        nodes:
          - {name: n1, port: %s, peerPort: %s}
          - {name: n2, port: %s, peerPort: %s}
        """
            .formatted(Ports.reserve(), Ports.reserve(), Ports.reserve(), Ports.reserve());
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), file));
    new LocalCluster(cluster).createSecrets();
  }

  @AfterEach
  void goHome() {
    System.setProperty("user.home", home);
  }

  @Test
  void listingsNameWhatTheyLack_andOrdersAreSaved() throws IOException {
    try (var _ = start("n1")) {
      try (var _ = start("n2")) {
        for (String key : List.of(HERE, GONE)) {
          exits(0, "edit", "cafe.tab", key, "note=hello", "--insert", "--as=bot");
        }
        exits(0, "call", "cafe.tip", "{\"jar\":\"" + GONE + "\",\"cents\":9}", "--as=tipper");
        exits(0, "revoke", "tipper", "--apply", "--reason=Wrong");
        assertThat(exits(3, "repair", "watch", "1", "--settled").has("missing")).isFalse();
      }

      assertThat(incomplete("activity", "bot", "--requests").get("items"))
          .extracting(item -> item.at("/action/key").asText())
          .containsExactly(HERE);
      assertThat(
              incomplete("activity", "bot")
                  .at("/counts/cafe")
                  .valueStream()
                  .mapToInt(JsonNode::asInt)
                  .sum())
          .isEqualTo(1);
      assertThat(incomplete("activity").at("/principals/0/principal").asText()).isEqualTo("bot");
      assertThat(incomplete("decision", "list").get("groups")).isEmpty();
      incomplete("repair", "watch", "1", "--settled");
      incomplete("repair", "show", "1");
      incomplete("repair", "effects", "1");
      incomplete("history", "cafe.tab", GONE);
      incomplete("why", "cafe.tab", GONE, "note");
      incomplete("why", "cafe.tab", GONE, "note", "--sources");
      exits(0, "history", "cafe.tab", HERE);

      assertThat(incomplete("revoke", "bot", "--reason=Wrong").at("/actions/undone").asInt())
          .isEqualTo(1);
      incomplete("decision", "list", "--plan=2");
      incomplete("repair", "cost", "2");
      assertThat(approve(2).get("state").asText()).isEqualTo("applying");
      incomplete("revoke", "other", "--reason=Wrong");
      assertThat(approve(3).get("state").asText()).isEqualTo("waiting");
    }
  }

  @Test
  void bothDisksAreLost_andEachMachineIsRestoredInTurn() throws Exception {
    cluster =
        ClusterFile.read(
            Files.writeString(
                cluster.file(), Files.readString(cluster.file()) + "backup: {url: .}\n"));
    Instant cut;
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.tab", GONE, "note=hello", "--insert", "--as=bot");
      cut = Instant.now();
      exits(
          0,
          "revoke",
          "bot",
          "--service=cafe",
          "--since=2020-01-01T00:00Z",
          "--apply",
          "--reason=Wrong");
      long done = Instant.now().toEpochMilli() * 1000;
      while (exits(0, "backup", "list").at("/incarnations/first/0/latestMicros").asLong() < done) {
        Thread.sleep(100);
      }
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));

    assertThat(exits(0, "backup", "check", "--at=" + cut).get("groups").asInt()).isEqualTo(3);
    assertThat(exits(1, "restore", "--at=2d").get("error").asText()).contains("It covers");
    JsonNode first = exits(0, "restore", "--from=" + folder, "--at=" + cut, "--node=n1");
    exits(0, "restore", "--node=n2", "--ticket=" + first.get("ticket").asText());
    try (var _ = start("n1");
        var _ = start("n2")) {
      assertThat(exits(0, "get", "cafe.tab", GONE).toString()).contains("hello");
      assertThat(exits(0, "restore", "status").at("/restore/revocations/0/only/service").asText())
          .isEqualTo("cafe");
      exits(1, "restore", "release", "--reason=Checked");
      exits(0, "restore", "release", "--reason=Checked", "--without-revocations");
    }
  }

  @Test
  void aDecisionThatAwaitsItsApproversNeedsAttentionToo() throws IOException {
    String file = Files.readString(cluster.file()) + "secondApproval: {actions: 0}\n";
    cluster = ClusterFile.read(Files.writeString(cluster.file(), file));
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.menu", "tea", "price=90", "--insert", "--as=bot");
      exits(0, "get", "cafe.menu", "tea", "--as=clerk");
      JsonNode note = exits(0, "edit", "cafe.tab", HERE, "note=dear", "--insert", "--as=clerk");
      exits(3, "revoke", "bot", "--apply", "--reason=Wrong", "--as=ann");
      exits(0, "repair", "apply", "1", "--as=bob");

      exits(3, "decision", "undo", note.get("action").asText(), "--reason=Wrong");
    }
  }

  private Node start(String name) throws IOException {
    return Node.start(cluster, name, new Cafe().services(Map.of()), () -> {});
  }

  private JsonNode approve(int plan) {
    JsonNode repair =
        exits(0, "repair", "apply", Integer.toString(plan), "--no-wait").get("repair");
    assertThat(repair.get("orders").findValuesAsText("command")).containsExactly("revoke", "apply");
    return repair;
  }

  private JsonNode incomplete(String... arguments) {
    JsonNode result = exits(3, arguments);
    assertThat(result.get("missing")).hasToString("[\"cafe/1\"]");
    return result;
  }

  private JsonNode exits(int code, String... arguments) {
    return exits(cluster, code, arguments);
  }

  static JsonNode exits(Cluster cluster, int code, String... arguments) {
    var all =
        Stream.concat(Stream.of(arguments), Stream.of("--json", "--cluster=" + cluster.file()));
    Ran ran = CafeCluster.run(cluster.file(), all.toArray(String[]::new));
    assertThat(ran.exitCode()).as("%s: %s", List.of(arguments), ran).isEqualTo(code);
    return ran.json();
  }
}
