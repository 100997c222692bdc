package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
import dev.unpick.cli.access.Connection;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.local.CurrentCluster;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick up}. */
@Command(name = "up", description = "Start a cluster's nodes on this machine, in the background.")
public final class UpCommand extends TerminalCommand {
  @Parameters(arity = "0..1", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private @Nullable Path file;

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  @Option(
      names = "--no-wait",
      description =
          "Do not wait for leaders: for new nodes that have yet to be given replicas, or halted"
              + " groups.")
  private boolean detached;

  record Started(String cluster, List<String> nodes, List<URI> urls) {}

  @Override
  protected Started run(Terminal terminal) throws IOException, InterruptedException {
    Cluster cluster = clusterOption.read(file);
    var local = new LocalCluster(cluster);
    ServiceJar.whyRunTwice(local.checkServices()).ifPresent(terminal::warn);
    CurrentCluster.remember(cluster.file());
    if (detached) {
      local.start(terminal::progress);
    } else {
      local.up(terminal::progress);
      try (Connection connection = Connection.asOperator(cluster, null)) {
        Activation.await(terminal, connection);
      }
    }
    local.whyPassedOver().ifPresent(terminal::warn);
    List<LocalNode> nodes = local.nodes();
    terminal.say(
        """
        %s is %s, with %s on this machine.
          API and console: %s (sign in with `unpick token NAME --role operator`)
          Logs: %s\
        """
            .formatted(
                cluster.name(),
                detached ? "starting" : "up",
                Words.count(nodes.size(), "node"),
                cluster.url(nodes.getFirst().spec()),
                nodes.getFirst().log().getParent()));
    return new Started(
        cluster.name(), nodes.stream().map(LocalNode::name).toList(), cluster.urls());
  }
}
