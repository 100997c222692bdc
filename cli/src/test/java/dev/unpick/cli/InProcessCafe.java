package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.backup.Backup;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose nodes a test starts and stops in its own process, and commands to it. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
abstract class InProcessCafe {
  static final String TWO_NODES =
      """
      replicas: 1
      services: [{name: cafe, partitions: 2, placement: [[n1], [n2]]}]
      coordinator: {placement: [n1]}
      nodes: [{name: n1, port: %s, peerPort: %s}, {name: n2, port: %s, peerPort: %s}]
      """;
  static final String BACKUP = "backup: {url: .}\n";
  static final String ON_N1 = keyIn(0);
  static final String ON_N2 = keyIn(1);

  @TempDir Path folder;
  Cluster cluster;
  private String home;

  private static String keyIn(int shard) {
    return Stream.iterate("k", key -> key + "k")
        .filter(key -> Catalog.shard(key, 2) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** The rest of the cluster file, with {@code %s} for each port. */
  abstract String layout();

  @BeforeEach
  void writeTheClusterFile() throws IOException {
    home = System.setProperty("user.home", folder.toString());
    String layout = Pattern.compile("%s").matcher(layout()).replaceAll(_ -> "" + Ports.reserve());
    cluster = read("cluster.yaml", "name: cafe\n" + layout);
    new LocalCluster(cluster).createSecrets();
  }

  @AfterEach
  void goHome() {
    System.setProperty("user.home", home);
  }

  void addSetting(String line) throws IOException {
    cluster = read("cluster.yaml", Files.readString(cluster.file()) + line);
  }

  private Cluster read(String name, String text) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve(name), text));
  }

  Node start(String name) throws IOException {
    return start(cluster, name);
  }

  private static Node start(Cluster file, String name) throws IOException {
    return Node.start(file, name, new Cafe().services(Map.of()), () -> {});
  }

  Node startWithoutBackup(String name) throws IOException {
    return start(read("plain.yaml", Files.readString(cluster.file()).replace(BACKUP, "")), name);
  }

  /** Waits for the backup to reach the present, and returns the option for that time. */
  String backedUp() throws InterruptedException {
    exits(0, "repair", "list");
    Instant now = Instant.now();
    try (Backup backup = Backup.open(folder.toString())) {
      while (backup.windows().values().stream()
          .allMatch(it -> it.getLast().latest().isBefore(now))) {
        Thread.sleep(100);
      }
      return "--at=" + backup.latestCut().time();
    }
  }

  JsonNode exits(int code, String... arguments) {
    return exits(cluster, code, arguments);
  }

  static JsonNode exits(Cluster cluster, int code, String... arguments) {
    Ran ran = run(cluster, arguments);
    assertThat(ran.exitCode()).as("%s: %s", List.of(arguments), ran).isEqualTo(code);
    return ran.json();
  }

  /** Until it succeeds. */
  Ran repeat(String... arguments) throws InterruptedException {
    Ran ran;
    do {
      Thread.sleep(200);
      ran = run(cluster, arguments);
    } while (ran.exitCode() != 0);
    return ran;
  }

  static Ran run(Cluster cluster, String... arguments) {
    var all =
        Stream.concat(Stream.of(arguments), Stream.of("--json", "--cluster=" + cluster.file()));
    return CafeCluster.run(cluster.file(), all.toArray(String[]::new));
  }
}
