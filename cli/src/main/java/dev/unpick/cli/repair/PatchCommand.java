package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick patch}. */
@Command(
    name = "patch",
    description =
        "Plan to replay a faulty version's actions with the mended one, and repair what differs.")
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class PatchCommand extends ConnectedCommand {
  @Parameters(paramLabel = "SERVICE.HANDLER", description = "The handler.")
  private QualifiedName handler;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "VERSION",
      description = "The faulty version.")
  private int from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "VERSION",
      description =
          "The mended version, which must be deployed. It is the same if it was edited in place.")
  private int to;

  @Mixin private RangeOptions range = new RangeOptions();
  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    long id =
        await(connection.operator().patch(range.patch(handler, from, to, reason.text()))).id();
    terminal.say("The patch is saved as plan " + id + ". It goes on if you interrupt this.\n");
    return new Following(terminal, connection, id).finish();
  }
}
