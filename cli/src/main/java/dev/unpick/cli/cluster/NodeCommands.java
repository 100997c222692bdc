package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.NodeList;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.local.Joining;
import dev.unpick.node.upgrade.BuildCheck;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code unpick node}. */
final class NodeCommands {
  private static final Duration POLL = Duration.ofMillis(500);

  private NodeCommands() {}

  @Command(name = "list", description = "Show each node, its replicas, and the moves under way.")
  static final class Listing extends ConnectedCommand {
    @Override
    protected NodeList run(Terminal terminal, Connection connection) {
      return show(terminal, await(connection.operator().nodes()));
    }
  }

  @Command(
      name = "join",
      description = "Add this machine to a running cluster, and run its node in the foreground.")
  @SuppressWarnings("NullAway.Init") // Picocli sets what is required.
  static final class Join extends TerminalCommand {
    @Parameters(paramLabel = "NAME", description = "The new node's name.")
    private String name;

    @Option(
        names = "--seed",
        required = true,
        paramLabel = "URL",
        description = "The address of any node.")
    private URI seed;

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "Needed if the other nodes have one.")
    private @Nullable String zone;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Where others reach it. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(
        names = "--listen",
        paramLabel = "HOST",
        description = "The address that it binds. Default: its host.")
    private @Nullable String listen;

    @Option(
        names = "--port",
        paramLabel = "N",
        description = "For clients. Default: ${DEFAULT-VALUE}.")
    private int port = 7100;

    @Option(
        names = "--peer-port",
        paramLabel = "N",
        description = "For other nodes. Default: the next.")
    private @Nullable Integer peerPort;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description = "Its heap. Default: as the cluster's first node.")
    private @Nullable String memory;

    @Option(
        names = "--folder",
        paramLabel = "DIR",
        description =
            "Holds secrets/, and gets the node's cluster file, jars and data. Default: this one.")
    private Path folder = Path.of("");

    @Override
    protected NodeCommand.Starting run(Terminal terminal) throws IOException {
      return NodeCommand.handOver(
          terminal,
          new Joining(folder, seed, name, host, listen, port, peerPort, zone, memory).join(),
          name);
    }
  }

  /** Earlier builds run this, so its arguments never change. */
  @Command(
      name = "check",
      description = "Check that this build could run a node, as `unpick upgrade` does.")
  @SuppressWarnings("NullAway.Init") // Picocli sets what is required.
  static final class Check extends TerminalCommand {
    @Parameters(index = "0", paramLabel = "CLUSTER.yaml", description = "The cluster file.")
    private Path file;

    @Parameters(index = "1", paramLabel = "NAME", description = "The node's name in it.")
    private String name;

    @Option(
        names = "--stores",
        paramLabel = "DIR",
        description = "Also open the copies of its stores that the running node has put here.")
    private @Nullable Path stores;

    @Override
    protected BuildCheck.Passed run(Terminal terminal) throws IOException {
      BuildCheck.Passed passed =
          BuildCheck.run(ClusterFile.read(file), name, stores, terminal::progress);
      terminal.say("This build could run " + name + ".");
      return passed;
    }
  }

  @SuppressWarnings("NullAway.Init") // Picocli sets what is required.
  abstract static class Order extends ConnectedCommand {
    @Parameters(paramLabel = "NODE", description = "The node's name.")
    String node;

    @Mixin ReasonOption reason = new ReasonOption();
  }

  abstract static class Emptying extends Order {
    @Option(
        names = "--no-wait",
        description = "Return once the order is stored. The moves go on either way.")
    private boolean detached;

    /** Waits for as long as the node is in that state. */
    final NodeList follow(Terminal terminal, Connection connection, NodeList ordered, String state)
        throws InterruptedException {
      NodeList list = ordered;
      var told = new HashSet<String>();
      while (!detached && list.node(node).filter(it -> it.state().equals(state)).isPresent()) {
        terminal.progress(
            "%s has %s left, and %d moving"
                .formatted(
                    node,
                    Words.count(list.node(node).orElseThrow().replicas(), "replica"),
                    list.moves().stream().filter(it -> it.from().contains(node)).count()));
        list.troubles().stream().filter(told::add).forEach(terminal::warn);
        list = newer(connection, list);
      }
      if (list.node(node).filter(it -> it.state().equals("active")).isPresent()) {
        throw new CommandFailure(node + " was undrained meanwhile. See `unpick audit`");
      }
      return show(terminal, list);
    }
  }

  @Command(name = "drain", description = "Move every replica off a node, and give it no more.")
  static final class Drain extends Emptying {
    @Override
    protected NodeList run(Terminal terminal, Connection connection) throws InterruptedException {
      return follow(
          terminal,
          connection,
          await(connection.operator().drainNode(node, reason.text())),
          "draining");
    }
  }

  @Command(
      name = "remove",
      description = "Drain a node, dead or alive, and take it out of the cluster.")
  static final class Remove extends Emptying {
    @Override
    protected NodeList run(Terminal terminal, Connection connection) throws InterruptedException {
      return follow(
          terminal,
          connection,
          await(connection.operator().removeNode(node, reason.text())),
          "removing");
    }
  }

  @Command(name = "undrain", description = "Let a drained or removed node have replicas again.")
  static final class Undrain extends Order {
    @Override
    protected NodeList run(Terminal terminal, Connection connection) {
      return show(terminal, await(connection.operator().undrainNode(node, reason.text())));
    }
  }

  /** Asks again after a pause. A node that is behind may be the one to answer. */
  static NodeList newer(Connection connection, NodeList list) throws InterruptedException {
    Thread.sleep(POLL);
    NodeList next = await(connection.operator().nodes());
    return next.version() >= list.version() ? next : list;
  }

  private static NodeList show(Terminal terminal, NodeList list) {
    var table = new TextTable("Node", "address", "zone", "health", "state", "replicas");
    for (NodeList.Node node : list.nodes()) {
      table.add(
          node.name(),
          node.address(),
          Objects.toString(node.zone(), ""),
          node.health()
              + (node.deadInSeconds() == null ? "" : " (dead in " + node.deadInSeconds() + " s)"),
          node.state()
              + (node.deployment() == null ? "" : " (deployment: " + node.deployment() + ")"),
          node.replicas());
    }
    terminal.say(table.toString());
    if (list.upgrade() != null) {
      terminal.say(list.upgrade().text());
    }
    if (!list.moves().isEmpty()) {
      var moves = new TextTable("Moving", "from", "to", "why");
      list.moves()
          .forEach(
              it ->
                  moves.add(
                      it.group(),
                      String.join(", ", it.from()),
                      String.join(", ", it.to()),
                      it.reason()));
      terminal.say("\n" + moves);
    }
    list.troubles().forEach(terminal::say);
    return list;
  }
}
