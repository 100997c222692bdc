package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.RepairView;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick revoke}. */
@Command(
    name = "revoke",
    description = "Block an agent at once, and plan the repair of what it did.")
public final class RevokeCommand extends ConnectedCommand {
  @Parameters(arity = "1..*", paramLabel = "AGENT", description = "Principals or grants.")
  private List<String> principals = new ArrayList<>();

  @Mixin private ReasonOption reason = new ReasonOption();
  @Mixin private RangeOptions range = new RangeOptions();

  @Option(
      names = "--apply",
      description = "Repair without stopping at a plan, and with no limit on outside effects.")
  private boolean apply;

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    var order =
        new Orders.Revoke(principals.stream().map(range::target).toList(), reason.text(), apply);
    long id = await(connection.operator().revoke(order)).id();
    terminal.say("The revocation is saved as repair " + id + ". It goes on if you interrupt this.");
    var following = new Following(terminal, connection, id);
    RepairView blocked =
        following.await(
            repair -> repair.blockedMicros() != 0 || repair.state() == RepairView.State.DISCARDED);
    if (blocked.blockedMicros() != 0) {
      terminal.say(
          "Every partition refuses %s, after %s.\n"
              .formatted(
                  Words.some(principals),
                  Words.seconds(blocked.blockedMicros() - blocked.createdMicros())));
    }
    return following.finish();
  }
}
