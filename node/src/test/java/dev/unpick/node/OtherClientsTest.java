package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the tests of the Python client, and of MCP with the official TypeScript client, against a
 * node. They need python3 and Node.js, and {@code npm ci} in src/test/mcp, so they are asked for.
 */
@EnabledIfSystemProperty(named = "otherClients", matches = "true")
class OtherClientsTest {
  @Test
  void python(@TempDir Path folder) throws Exception {
    run(
        folder,
        "../clients/python",
        "python",
        "python3",
        "-B",
        "-m",
        "unittest",
        "discover",
        "-s",
        "tests");
  }

  @Test
  void mcp2025(@TempDir Path folder) throws Exception {
    run(folder, "src/test/mcp", "mcp", "node", "agent.test.js", "2025-11-25");
  }

  @Test
  void mcp2026(@TempDir Path folder) throws Exception {
    run(folder, "src/test/mcp", "mcp", "node", "agent.test.js", "2026-07-28");
  }

  private static void run(Path folder, String directory, String name, String... command)
      throws IOException, InterruptedException {
    try (var shop = new ShopCluster(folder, 1, "").start()) {
      Path output = folder.resolve("output");
      var builder =
          new ProcessBuilder(command)
              .directory(Path.of(directory).toFile())
              .redirectErrorStream(true)
              .redirectOutput(output.toFile());
      builder
          .environment()
          .putAll(
              Map.of(
                  "UNPICK_URL", shop.cluster.urls().getFirst().toString(),
                  "UNPICK_AGENT", shop.token(name + "-agent", Role.AGENT),
                  "UNPICK_ROGUE", shop.token(name + "-rogue", Role.AGENT),
                  "UNPICK_AUDITOR", shop.token("auditor", Role.AUDITOR),
                  "UNPICK_OPERATOR", shop.token("admin", Role.OPERATOR)));
      Process process = builder.start();
      boolean ended = process.waitFor(2, TimeUnit.MINUTES);
      process.destroyForcibly();
      assertThat(ended && process.exitValue() == 0).as(Files.readString(output)).isTrue();
      assertThat(output).content().containsPattern("Ran [1-9]|pass [1-9]");
    }
  }
}
