package dev.unpick.cli.access;

import dev.unpick.terminal.Terminal;

/** A command that talks to a running cluster. */
public abstract class ConnectedCommand extends ConnectingCommand {
  protected abstract Object run(Terminal terminal, Connection connection) throws Exception;

  @Override
  protected Object run(Terminal terminal) throws Exception {
    try (Connection connection = connect()) {
      Object result = run(terminal, connection);
      return Incomplete.ifMissing(connection.missing(), result, terminal);
    }
  }
}
