package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code unpick audit}. */
@Command(
    name = "audit",
    description = "List the tokens made and the orders about replicas, newest first.")
public final class AuditCommand extends ConnectedCommand {
  @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 20.")
  private int limit = 20;

  @Option(names = "--before", paramLabel = "ENTRY", description = "Start below this number.")
  private long before = Long.MAX_VALUE;

  @Override
  protected Orders.Audit run(Terminal terminal, Connection connection) {
    List<AuditEntry> entries = await(connection.operator().audit(before, limit));
    var table = new TextTable("Entry", "time", "by", "action", "of", "reason");
    entries.forEach(
        entry ->
            table.add(
                entry.number(),
                Words.time(entry.micros()),
                entry.principal(),
                entry.action(),
                entry.detail(),
                entry.reason()));
    terminal.say(entries.isEmpty() ? "There are none." : table.toString());
    return new Orders.Audit(entries);
  }
}
