package dev.unpick.cli.cluster;

import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.NodeCommandLine;
import dev.unpick.node.local.StartCache;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick node}. */
@Command(name = "node", description = "Run one node in the foreground, as a service manager does.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class NodeCommand extends TerminalCommand {
  /**
   * The launcher names a file here, and replaces itself with the command that it finds in it. So a
   * supervisor's signals go to the node itself, and no second JVM stays around.
   */
  private static final String HANDOVER_PROPERTY = "unpick.handover";

  @Parameters(index = "0", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private Path file;

  @Parameters(index = "1", paramLabel = "NAME", description = "The node's name in it.")
  private String name;

  record Starting(String node, List<String> command) {}

  @Override
  protected Starting run(Terminal terminal) throws IOException {
    var local = LocalCluster.of(file);
    NodeSpec node = local.cluster().nodeOrThrow(name);
    local.checkLayout();
    StartCache.prepare(terminal::progress);
    List<String> command = NodeCommandLine.of(local.cluster(), node);
    String handover = System.getProperty(HANDOVER_PROPERTY);
    if (handover == null) {
      throw new CommandFailure(
          "Run this through the unpick script, or run: " + String.join(" ", command));
    }
    local.createSecrets();
    Files.writeString(Path.of(handover), String.join("\0", command) + "\0");
    return new Starting(name, command);
  }
}
