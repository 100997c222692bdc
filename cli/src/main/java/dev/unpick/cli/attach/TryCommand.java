package dev.unpick.cli.attach;

import dev.unpick.cli.access.Connection;
import dev.unpick.model.attach.Sending;
import dev.unpick.node.local.CurrentCluster;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick attach try}. */
@Command(
    name = "try",
    description = "Install, start one node on this machine, and run the adapter: a first trial.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
final class TryCommand extends TerminalCommand {

  @Parameters(paramLabel = "SERVICE", description = AttachCommand.SERVICE)
  private String service;

  @Mixin private DatabaseOption database;
  @Mixin private Coverage coverage;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The node takes this port and the next. Default: ${DEFAULT-VALUE}.")
  private int port = 7100;

  @Override
  protected Object run(Terminal terminal) throws Exception {
    database.run(
        sql -> coverage.install(sql, service, () -> new Sending.Callees(Map.of()), terminal));
    Path file = Files.createDirectories(Path.of("unpick-" + service)).resolve("cluster.yaml");
    String cluster =
        """
        name: %1$s
        replicas: 1
        services:
          - {name: %1$s, attached: true}
        nodes:
          - {name: node, port: %2$d, memory: 1g}
        """
            .formatted(service, port);
    var local = LocalCluster.of(Files.writeString(file, cluster));
    CurrentCluster.remember(local.cluster().file());
    local.up(terminal::progress);
    terminal.say(
        """
        Unpick is up at %s, with its files in %s.
        Leave this running, and give commands from this folder in another terminal.\
        """
            .formatted(local.cluster().urls().getFirst(), file.getParent()));
    return new Supervisor(
            service, database, () -> Connection.asOperator(local.cluster(), null), terminal)
        .run();
  }
}
