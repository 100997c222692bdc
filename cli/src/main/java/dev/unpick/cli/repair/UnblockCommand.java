package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code unpick unblock}. */
@Command(
    name = "unblock",
    description = "Let a revoked agent work again. What was undone stays undone.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class UnblockCommand extends ConnectedCommand {
  @Parameters(paramLabel = "AGENT", description = "The principal or grant.")
  private String principal;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    long id = await(connection.operator().unblock(principal, reason.text())).id();
    return new Following(terminal, connection, id).finish();
  }
}
