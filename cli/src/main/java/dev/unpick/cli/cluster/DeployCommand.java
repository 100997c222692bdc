package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.node.deploy.Uploader;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick deploy}. */
@Command(
    name = "deploy",
    description =
        "Send the cluster file's jars, services and connectors to every node. The nodes then"
            + " restart one at a time.")
public final class DeployCommand extends ConnectedCommand {

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(
      names = "--no-wait",
      description = "Return once the order is stored. The restarts go on either way.")
  private boolean detached;

  @Override
  protected NodeList run(Terminal terminal, Connection connection)
      throws IOException, InterruptedException {
    NodeList list = Uploader.deploy(cluster(), connection.operator(), reason.text());
    ServiceJar.whyRunTwice(ServiceJar.loadAll(cluster().jars())).ifPresent(terminal::warn);
    if (detached) {
      terminal.say("The nodes will restart in turn. See `unpick node list`.");
      return list;
    }
    String last = "";
    long changedNanos = System.nanoTime();
    String release = list.deployed();
    for (; !waiting(list).isEmpty(); list = NodeCommands.newer(connection, list)) {
      List<NodeList.Node> waiting = waiting(list);
      if (waiting.stream().anyMatch(node -> "refused".equals(node.deployment()))) {
        throw new CommandFailure(String.join("\n", list.troubles()));
      }
      String progress =
          Words.some(
              waiting.stream().map(node -> node.name() + " is " + node.deployment()).toList());
      if (!progress.equals(last)) {
        last = progress;
        changedNanos = System.nanoTime();
      } else if (System.nanoTime() - changedNanos > PATIENCE.toNanos()) {
        throw new CommandFailure(
            "The deployment waits: "
                + progress
                + ". See `unpick status`, and mend what is unwell, or deploy the earlier release");
      }
      terminal.progress(progress);
    }
    if (!Objects.equals(release, list.deployed())) {
      throw new CommandFailure("Another deployment has replaced this one");
    }
    checkServes(Activation.await(terminal, connection));
    terminal.say("Every node that is up has release " + release + ".");
    return list;
  }

  /** A jar meets its rows only as it starts, and a lone node has no next turn to stop at. */
  static void checkServes(ClusterStatus status) {
    List<String> failed =
        status.groups().stream()
            .filter(group -> group.leader() == null && group.hasFailedReplica())
            .map(group -> group.name() + ": " + String.join(", ", group.troubles()))
            .toList();
    if (!failed.isEmpty()) {
      throw new CommandFailure(
          "It is deployed, but these do not serve: "
              + Words.some(failed)
              + ". Mend that, or deploy the earlier release");
    }
  }

  private static List<NodeList.Node> waiting(NodeList list) {
    return list.nodes().stream().filter(node -> node.deployment() != null).toList();
  }
}
