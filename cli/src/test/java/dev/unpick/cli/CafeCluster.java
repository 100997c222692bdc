package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Four node processes that talk TLS, and commands to them as an operator types them. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
abstract class CafeCluster {
  @TempDir static Path folder;
  static Path clusterFile;
  private static String home;

  record Ran(int exitCode, String out, String err) {
    JsonNode json() {
      return Json.read(out.lines().toList().getLast(), JsonNode.class);
    }
  }

  @BeforeAll
  static void up() throws IOException, URISyntaxException {
    home = System.setProperty("user.home", folder.toString());
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var file =
        new StringBuilder(
            "name: cafe\n"
                + "tls: true\n"
                + "services: [{name: cafe, partitions: 2, placement: [[n1, n2, n3], [n2, n3,"
                + " n1]]}]\n");
    file.append("coordinator: {placement: [n3, n1, n2]}\n");
    file.append("jars: [{path: '").append(classes).append("'}]\nnodes:\n");
    for (int node = 1; node <= 4; node++) {
      file.append(
          "  - {name: n%d, port: %d, peerPort: %d, memory: 256m}\n"
              .formatted(node, Ports.reserve(), Ports.reserve()));
    }
    clusterFile = Files.writeString(folder.resolve("cluster.yaml"), file);
    LocalCluster.of(clusterFile).up(_ -> {});
  }

  /** Tests share a user, and one's repair would make stale what another then cites. */
  @BeforeEach
  void beginUnrelatedWork() {
    ok("get", "cafe.menu", "nothing", "--forget-reads");
  }

  @AfterAll
  static void down() {
    try {
      assertThat(ok("down", "--json").json().get("stopped")).hasSize(4);
      assertThat(run("status").err()).contains("No node answers");
    } finally {
      System.setProperty("user.home", home);
      LocalCluster.of(clusterFile).kill();
    }
  }

  static Ran ok(String... arguments) {
    Ran ran = run(arguments);
    assertThat(ran.exitCode()).as("%s: %s", List.of(arguments), ran).isZero();
    return ran;
  }

  static Ran run(String... arguments) {
    return runAsTyped(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + clusterFile))
            .toArray(String[]::new));
  }

  static Ran runAsTyped(String... arguments) {
    return run(clusterFile, arguments);
  }

  static Ran run(Path clusterFile, String... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Unpick.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err, true))
            .execute(arguments);
    return new Ran(exitCode, out.toString(), err.toString());
  }
}
