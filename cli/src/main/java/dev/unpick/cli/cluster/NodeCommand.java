package dev.unpick.cli.cluster;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code unpick node}. */
@Command(
    name = "node",
    description =
        "Run one node in the foreground, as a service manager does. Or list, join, drain or remove"
            + " nodes.",
    subcommands = {
      NodeCommands.Listing.class,
      NodeCommands.Join.class,
      NodeCommands.Drain.class,
      NodeCommands.Undrain.class,
      NodeCommands.Remove.class,
      NodeCommands.Check.class
    })
public final class NodeCommand extends TerminalCommand {
  /**
   * The launcher names a file here, and replaces itself with the command that it finds in it. So a
   * supervisor's signals go to the node itself, and no second JVM stays around.
   */
  private static final String HANDOVER_PROPERTY = "unpick.handover";

  // Optional only so that a subcommand can stand in their place.
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "CLUSTER.yaml",
      description = "The cluster file.")
  private @Nullable Path file;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "NAME",
      description = "The node's name in it.")
  private @Nullable String name;

  @Spec private @Nullable CommandSpec spec;

  record Starting(String node, List<String> command) {}

  @Override
  protected Starting run(Terminal terminal) throws IOException {
    if (file == null || name == null) {
      throw new ParameterException(
          requireNonNull(spec).commandLine(),
          "Give the cluster file and the node's name, or a subcommand");
    }
    return handOver(terminal, file, name);
  }

  static Starting handOver(Terminal terminal, Path file, String name) throws IOException {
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
