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

/** {@code unpick unblock}. */
@Command(
    name = "unblock",
    description = "Let a revoked agent work again. What was undone stays undone.")
public final class UnblockCommand extends ConnectedCommand {
  @Mixin private NameOptions names = new NameOptions();

  @Option(names = "--repair", paramLabel = "ID", description = "All that this repair has revoked.")
  private @Nullable Long revokedBy;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    List<String> all = names.andRevokedBy(revokedBy, connection.operator());
    RepairView repair = await(connection.operator().unblock(all, reason.text()));
    NameOptions.warnOfLeftOut(terminal, all, repair);
    long id = repair.id();
    return new Following(terminal, connection, id).finish();
  }
}
