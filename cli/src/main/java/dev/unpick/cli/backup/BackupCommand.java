package dev.unpick.cli.backup;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.backup.Window;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.Backups;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code unpick backup}. */
@Command(
    name = "backup",
    description = "See what the continuous backup can restore.",
    subcommands = {
      BackupCommand.Status.class,
      BackupCommand.ListAll.class,
      BackupCommand.Check.class
    })
public final class BackupCommand {
  record Health(boolean healthy, @JsonUnwrapped Backups.Status status)
      implements TerminalCommand.Judged {
    @Override
    public int exitCode() {
      return healthy ? 0 : TerminalCommand.NEEDS_ATTENTION;
    }
  }

  record Listing(Map<String, List<Window>> incarnations) {}

  record Checked(String incarnation, long cutMicros, int groups, long bytes) {}

  @Command(
      name = "status",
      description = "Ask the cluster how far its backup lags. Exits 3 if that needs attention.")
  static final class Status extends ConnectedCommand {
    @Override
    protected Health run(Terminal terminal, Connection connection) {
      Backups.Status status = await(connection.operator().backup());
      Double lag = status.lagSeconds();
      if (status.url() == null) {
        terminal.say("The cluster file has no backup.");
      } else if (lag == null) {
        terminal.say(
            "The coordinator's node cannot say how the backup fares. Try `unpick backup list`.");
      } else if (status.windows().isEmpty()) {
        terminal.say(
            "The backup at %s has no time of this incarnation for all groups. `unpick backup check` says whether anything can be restored."
                .formatted(status.url()));
      } else {
        terminal.say(
            "The backup at %s is %.1f s behind. It can restore:".formatted(status.url(), lag));
        status
            .windows()
            .forEach(it -> terminal.say("  " + new Window(it.earliestMicros(), it.latestMicros())));
      }
      status.troubles().forEach(terminal::say);
      return new Health(!status.windows().isEmpty() && status.troubles().isEmpty(), status);
    }
  }

  @Command(
      name = "list",
      description = "List the times that a backup covers. It needs no running node.")
  static final class ListAll extends TerminalCommand {
    @Mixin private SourceOptions source = new SourceOptions();

    @Override
    protected Listing run(Terminal terminal) throws IOException {
      try (Backup backup = source.open()) {
        var listing = new Listing(backup.wallWindows());
        var table = new TextTable("Incarnation", "from", "to");
        listing
            .incarnations()
            .forEach(
                (name, windows) ->
                    windows.forEach(it -> table.add(name, it.earliest(), it.latest())));
        terminal.say(table.isEmpty() ? "Nothing can be restored." : table.toString());
        return listing;
      }
    }
  }

  @Command(
      name = "check",
      description = "Read every byte that a restore would need, and write nothing.")
  static final class Check extends TerminalCommand {
    @Mixin private SourceOptions source = new SourceOptions();
    @Mixin private CutOptions moment = new CutOptions();

    @Override
    protected Checked run(Terminal terminal) throws IOException {
      try (Backup backup = source.open()) {
        Cut cut = moment.of(backup, terminal);
        Instant time = cut.wallTime();
        terminal.progress("Reading what " + time + " needs");
        var checked = new Checked(cut.incarnation(), cut.micros(), cut.groupCount(), cut.check());
        terminal.say(
            "%s can be restored. The %s of its %s are sound."
                .formatted(
                    time,
                    Words.count(checked.bytes(), "byte"),
                    Words.count(checked.groups(), "group")));
        return checked;
      }
    }
  }
}
