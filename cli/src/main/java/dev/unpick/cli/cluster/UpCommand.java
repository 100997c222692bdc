package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ClusterOption;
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
import picocli.CommandLine.Parameters;

/** {@code unpick up}. */
@Command(name = "up", description = "Start a cluster's nodes on this machine, in the background.")
public final class UpCommand extends TerminalCommand {
  @Parameters(arity = "0..1", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
  private @Nullable Path file;

  @Mixin private ClusterOption clusterOption = new ClusterOption();

  record Started(String cluster, List<String> nodes, List<URI> urls) {}

  @Override
  protected Started run(Terminal terminal) throws IOException {
    Cluster cluster = clusterOption.read(file);
    checkServices(cluster);
    var local = new LocalCluster(cluster);
    local.up(terminal::progress);
    CurrentCluster.remember(cluster.file());
    List<LocalNode> nodes = local.nodes();
    terminal.say(
        """
        %s is up, with %s on this machine.
          API and console: %s (sign in with `unpick token NAME --role operator`)
          Logs: %s\
        """
            .formatted(
                cluster.name(),
                Words.count(nodes.size(), "node"),
                cluster.url(nodes.getFirst().spec()),
                nodes.getFirst().log().getParent()));
    return new Started(
        cluster.name(), nodes.stream().map(LocalNode::name).toList(), cluster.urls());
  }

  /** A mistake in a jar is then told once, and not in the log of every node. */
  private static void checkServices(Cluster cluster) {
    var _ =
        cluster.catalog(
            cluster.jars().stream()
                .flatMap(jar -> ServiceJar.load(jar.path(), jar.settings()).stream())
                .toList());
  }
}
