package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.model.api.RepairView;
import dev.unpick.terminal.Terminal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick reinstate}. */
@Command(
    name = "reinstate",
    description =
        "Plan the return of a wrongly revoked agent's work. It is unblocked once that is applied.")
public final class ReinstateCommand extends ConnectedCommand {
  @Mixin private NameOptions names = new NameOptions();

  @Option(names = "--repair", paramLabel = "ID", description = "All that this repair has revoked.")
  private @Nullable Long revokedBy;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(names = "--apply", description = "Do not stop at a plan.")
  private boolean apply;

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    List<String> all = names.andRevokedBy(revokedBy, connection.operator());
    RepairView repair = await(connection.operator().reinstate(all, reason.text(), apply));
    NameOptions.warnOfLeftOut(terminal, all, repair);
    long id = repair.id();
    terminal.say("The reinstatement is saved as repair " + id + ".");
    terminal.say(
        "Decisions made since the revocation stand. `unpick decision reopen` takes them back.\n");
    return new Following(terminal, connection, id).finish();
  }
}
