package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code unpick down}. */
@Command(name = "down", description = "Stop a cluster's nodes on this machine. Their data stays.")
public final class DownCommand extends TerminalCommand {
  @Parameters(arity = "0..1", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private @Nullable Path file;

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  record Stopped(String cluster, List<String> stopped) {}

  @Override
  protected Stopped run(Terminal terminal) throws IOException {
    var local = new LocalCluster(clusterOption.read(file));
    List<String> others =
        local.nodes().stream().filter(LocalNode::isRunByAnother).map(LocalNode::name).toList();
    if (!others.isEmpty()) {
      // A service manager would start again whatever this stopped.
      throw new CommandFailure(
          "Nothing was stopped. `unpick up` did not start %s, still running here. Stop such a node where it was started, as with `systemctl stop unpick@%s`"
              .formatted(Words.some(others), others.getFirst()));
    }
    List<String> running = local.down();
    String name = local.cluster().name();
    terminal.say(
        running.isEmpty()
            ? "No node of " + name + " was running on this machine."
            : "Stopped " + Words.count(running.size(), "node") + " of " + name + ".");
    return new Stopped(name, running);
  }
}
