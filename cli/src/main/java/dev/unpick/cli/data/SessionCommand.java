package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Option;

/** A command that adds to its user's {@link ReadLog}, or cites it. */
abstract class SessionCommand extends ConnectedCommand {
  @Option(
      names = "--forget-reads",
      description = "Start unrelated work: no write cites what you read before this command.")
  private boolean forget;

  abstract Object run(Terminal terminal, Connection connection, ReadLog reads) throws IOException;

  @Override
  protected final Object run(Terminal terminal, Connection connection) throws IOException {
    ReadLog reads = ReadLog.of(connection.token());
    if (forget) {
      reads.forget();
    }
    return run(terminal, connection, reads);
  }

  final boolean forgetsReads() {
    return forget;
  }

  /** The command has had its effect by now, so it must not fail. */
  static void remember(Terminal terminal, ReadLog reads, Object source, String receipt) {
    try {
      reads.remember(source, receipt);
    } catch (IOException e) {
      terminal.warn(
          "Later writes cannot cite this, since it cannot be noted (%s). Set XDG_STATE_HOME to a folder that you can write to, or give them --cite."
              .formatted(e));
    }
  }
}
