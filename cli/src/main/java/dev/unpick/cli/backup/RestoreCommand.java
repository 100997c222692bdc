package dev.unpick.cli.backup;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Backups;
import dev.unpick.model.history.Selector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.node.backup.ClusterRestore;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick restore}. */
@Command(
    name = "restore",
    description = "Fill the empty data folders of this machine's nodes from a backup.",
    subcommands = {RestoreCommand.Status.class, RestoreCommand.Release.class})
public final class RestoreCommand extends TerminalCommand {
  @Mixin private SourceOptions source = new SourceOptions();
  @Mixin private CutOptions moment = new CutOptions();

  @Option(names = "--node", split = ",", paramLabel = "NAME", description = "Only these nodes.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--ticket",
      paramLabel = "TICKET",
      description = "On every machine but the first: what the restore printed there.")
  private @Nullable String ticket;

  @Option(
      names = "--other-release",
      description = "Run the cluster file's jars and connectors, although others ran at that time.")
  private boolean otherRelease;

  record Restored(
      long cutMicros,
      List<String> nodes,
      String ticket,
      List<RestoreStatus.LaterRevocation> revocations) {}

  record Shown(RestoreStatus restore, Page<RestoreStatus.OpenEffect> effects) {}

  @Override
  protected Restored run(Terminal terminal) throws IOException {
    Cluster cluster = source.cluster.read();
    List<NodeSpec> nodes =
        names.isEmpty()
            ? new LocalCluster(cluster).nodes().stream().map(LocalNode::spec).toList()
            : names.stream().distinct().map(cluster::nodeOrThrow).toList();
    ClusterRestore.Ticket given = ticket == null ? null : ClusterRestore.Ticket.parse(ticket);
    if (given != null && moment.areGiven()) {
      throw new CommandFailure(
          "A ticket says what to restore, so --at, --side and --incarnation cannot go with one");
    }
    try (Backup backup = source.open()) {
      Cut cut =
          given == null
              ? moment.of(backup, terminal)
              : backup.cut(given.source(), given.cut()).matching(given.stragglers());
      Instant time = cut.wallTime();
      var restore =
          new ClusterRestore(
              cluster,
              nodes,
              backup,
              cut,
              given == null ? Instant.now().toEpochMilli() : given.restoredMillis());
      if (given != null && !given.equals(restore.ticket())) {
        throw new CommandFailure(
            "The backup has changed since that ticket was printed. Restore all machines anew");
      }
      terminal.progress("Restoring " + time);
      var restored =
          new Restored(
              cut.micros(),
              nodes.stream().map(NodeSpec::name).toList(),
              restore.ticket().toString(),
              restore.run(otherRelease, terminal::warn));
      terminal.say("Restored %s to %s.".formatted(Words.some(restored.nodes()), time));
      if (given == null && nodes.size() < cluster.nodes().size()) {
        terminal.say("Restore the other nodes with --ticket " + restored.ticket());
      }
      terminal.say(
          "Start the cluster, and run `unpick restore status`. Outside effects are held until you"
              + " release them.");
      offer(terminal, restored.revocations());
      return restored;
    }
  }

  private static void offer(Terminal terminal, List<RestoreStatus.LaterRevocation> revocations) {
    if (!revocations.isEmpty()) {
      terminal.say("\nThese revocations came later, and are lost. To order them again:");
      revocations.forEach(it -> terminal.say("  " + commandFor(it)));
    }
  }

  private static String commandFor(RestoreStatus.LaterRevocation lost) {
    var words = new StringJoiner(" ").add("unpick revoke").add(Words.quoted(lost.principal()));
    Optional.ofNullable(lost.sinceMicros()).ifPresent(it -> words.add("--since").add(exactly(it)));
    Optional.ofNullable(lost.untilMicros()).ifPresent(it -> words.add("--until").add(exactly(it)));
    Selector only = requireNonNullElse(lost.only(), new Selector(null, null, null));
    if (only.handler() != null) {
      words.add("--handler").add(Words.quoted(only.service() + "." + only.handler()));
    } else if (only.service() != null) {
      words.add("--service").add(only.service());
    }
    Optional.ofNullable(only.keyPrefix())
        .ifPresent(it -> words.add("--key-prefix").add(Words.quoted(it)));
    return words
        + " --reason TEXT"
        + (lost.applied() ? "" : "  # It was blocked, and its repair was not done");
  }

  private static String exactly(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  @Command(
      name = "status",
      description =
          "Show the revocations that the restore has lost, and the effects that may have left.")
  static final class Status extends ConnectedCommand {
    @Mixin private PageOptions page = new PageOptions();

    @Override
    protected Shown run(Terminal terminal, Connection connection) {
      RestoreStatus status = await(connection.operator().lastRestore());
      if (status.cutMicros() == 0) {
        terminal.say("This cluster was never restored.");
        return new Shown(status, new Page<>(List.of(), null));
      }
      terminal.say(
          "It was restored to %s. Outside effects %s."
              .formatted(
                  exactly(status.cutMicros()),
                  status.held()
                      ? "are held until `unpick restore release`"
                      : "have been released"));
      status.unread().forEach(it -> terminal.say("\n" + it + "."));
      offer(terminal, status.revocations());
      terminal.say(
          "\n"
              + "Effects that may have left since. Each is repeated only if its receiver can tell,"
              + " and otherwise awaits a decision:");
      return new Shown(
          status,
          page.show(
              terminal,
              paging -> await(connection.operator().effectsOpenAtRestore(paging)),
              it ->
                  "  %s  %s %s  %s"
                      .formatted(
                          it.id(),
                          it.kind(),
                          Words.shorten(it.reference()),
                          Words.shorten(it.payload()))));
    }
  }

  @Command(
      name = "release",
      description = "Let outside effects leave. The old cluster must be off.")
  static final class Release extends ConnectedCommand {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Option(
        names = "--without-revocations",
        description = "Although lost revocations have not been ordered again, or may be unknown.")
    private boolean withoutRevocations;

    @Override
    protected RestoreStatus run(Terminal terminal, Connection connection) {
      RestoreStatus status =
          await(
              connection
                  .operator()
                  .releaseRestore(new Backups.Release(reason.text(), withoutRevocations)));
      terminal.say(
          "No restore holds outside effects now. See `unpick decision list` for what awaits you.");
      return status;
    }
  }
}
