package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.local.StartCache;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick restart}. */
@Command(
    name = "restart",
    description =
        "Restart the nodes that `up` started on this machine, one at a time, while the cluster"
            + " keeps serving.")
public final class RestartCommand extends ConnectedCommand {
  private static final Duration READY_PATIENCE = Duration.ofMinutes(10);
  private static final Duration PEERS_PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL_GAP = Duration.ofMillis(200);

  @Parameters(paramLabel = "NODE", description = "Default: all of them.")
  private List<String> names = new ArrayList<>();

  record Restarted(String node, double seconds) {}

  record Restarts(List<Restarted> restarted) {}

  @Override
  protected Restarts run(Terminal terminal, Connection connection)
      throws IOException, InterruptedException {
    var local = new LocalCluster(cluster());
    checkLinksWith(
        await(
            connection.client().call(connection.token(), "GET", "/v1/node", null, JsonNode.class)));
    local.checkServices();
    local.checkLayout();
    local
        .whyPassedOver()
        .ifPresent(
            why -> {
              throw new CommandFailure(why);
            });
    StartCache.prepare(terminal::progress);
    List<LocalNode> nodes =
        names.isEmpty() ? local.members() : names.stream().map(local::node).toList();
    var restarted = new ArrayList<Restarted>();
    // Those that are down go first, since the others cannot be spared until they are back. They go
    // together, since a new group waits for all of its nodes.
    Map<Boolean, List<LocalNode>> byRunning =
        nodes.stream().collect(Collectors.partitioningBy(LocalNode::isRunning));
    restarted.addAll(restart(terminal, connection, requireNonNull(byRunning.get(false))));
    for (LocalNode node : requireNonNull(byRunning.get(true))) {
      awaitSpare(terminal, connection, node);
      restarted.addAll(restart(terminal, connection, List.of(node)));
    }
    Activation.await(terminal, connection);
    return new Restarts(restarted);
  }

  /** A node that came back on this build would otherwise be shut out by the rest. */
  static void checkLinksWith(JsonNode runningNode) {
    if (!LocalNode.LINK_VERSION.equals(runningNode.path("linkVersion").asText())) {
      throw new CommandFailure(
          "No node was restarted, because this release cannot link with the one that is running."
              + " Use `unpick upgrade`. From 0.6.0 or earlier, stop every node with `unpick down`,"
              + " and then start them all on this release");
    }
  }

  private static List<Restarted> restart(
      Terminal terminal, Connection connection, List<LocalNode> nodes) {
    long start = System.nanoTime();
    for (LocalNode node : nodes) {
      terminal.progress("restarting " + node.name());
      node.restart();
    }
    var restarted = new ArrayList<Restarted>();
    for (LocalNode node : nodes) {
      node.awaitReady(READY_PATIENCE, new FailureWatch(connection, node.name()));
      long micros = (System.nanoTime() - start) / 1000;
      terminal.say(node.name() + " is back after " + Words.seconds(micros));
      restarted.add(new Restarted(node.name(), micros / 1e6));
    }
    return restarted;
  }

  private static void awaitSpare(Terminal terminal, Connection connection, LocalNode node)
      throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      Optional<String> need =
          await(connection.operator().status()).groups().stream()
              .filter(group -> group.replicas().contains(node.name()))
              .flatMap(group -> needOf(connection, group, node.name()).stream())
              .findFirst();
      if (need.isEmpty()) {
        return;
      }
      if (System.nanoTime() - start > PEERS_PATIENCE.toNanos()) {
        throw new CommandFailure(node.name() + " was not restarted, because " + need.get());
      }
      terminal.progress("waiting, because " + need.get());
      Thread.sleep(POLL_GAP);
    }
  }

  /** Why the group would halt without the node, if it would. A lone replica has no other way. */
  private static Optional<String> needOf(
      Connection connection, ClusterStatus.Group group, String node) {
    if (group.replicas().size() == 1 || group.troubles().isEmpty()) {
      return Optional.empty();
    }
    List<ReplicaStatus> replicas = Replicas.of(connection, group).replicas();
    if (replicas.stream().anyMatch(replica -> replica.state() == ReplicaStatus.State.FOUNDING)) {
      return Optional.empty();
    }
    long others =
        replicas.stream()
            .filter(replica -> replica.healthy() && !replica.node().equals(node))
            .count();
    return others > group.replicas().size() / 2
        ? Optional.empty()
        : Optional.of(
            group.name() + " would lose its majority: " + String.join("; ", group.troubles()));
  }
}
