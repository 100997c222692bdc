package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick reinstate}. */
@Command(
    name = "reinstate",
    description =
        "Plan the return of a wrongly revoked agent's work. It is unblocked once that is applied.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class ReinstateCommand extends ConnectedCommand {
  @Parameters(paramLabel = "AGENT", description = "The principal or grant.")
  private String principal;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(names = "--apply", description = "Do not stop at a plan.")
  private boolean apply;

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    long id = await(connection.operator().reinstate(principal, reason.text(), apply)).id();
    terminal.say("The reinstatement is saved as repair " + id + ".");
    terminal.say(
        "Decisions made since the revocation stand. `unpick decision reopen` takes them back.\n");
    return new Following(terminal, connection, id).finish();
  }
}
