package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.RepairView;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick revoke}. */
@Command(
    name = "revoke",
    description = "Block agents or a label at once, and plan the repair of what they did.")
public final class RevokeCommand extends ConnectedCommand {
  @Mixin private NameOptions names = new NameOptions();

  @Mixin private ReasonOption reason = new ReasonOption();
  @Mixin private RangeOptions range = new RangeOptions();

  @Option(
      names = "--service",
      split = ",",
      paramLabel = "SERVICE",
      description = "Only its requests to these services.")
  private List<String> services = new ArrayList<>();

  @Option(
      names = "--handler",
      split = ",",
      paramLabel = "SERVICE.HANDLER",
      description = "Only its requests to these handlers. SERVICE.+edit is its direct edits.")
  private List<QualifiedName> handlers = new ArrayList<>();

  @Option(
      names = "--key-prefix",
      paramLabel = "TEXT",
      description = "Only its requests for keys that start so. It can be repeated.")
  private List<String> prefixes = new ArrayList<>();

  @Option(names = "--apply", description = "Approve the plan unread, with the default limits.")
  private boolean apply;

  @Override
  protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
    List<String> principals = names.all();
    var order =
        new Orders.Revoke(
            principals.stream()
                .map(range::target)
                .flatMap(this::byPlace)
                .flatMap(this::byKey)
                .toList(),
            reason.text(),
            apply);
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

  private Stream<Orders.Target> byPlace(Orders.Target whole) {
    return services.isEmpty() && handlers.isEmpty()
        ? Stream.of(whole)
        : Stream.concat(
            services.stream().map(service -> whole.only(service, null, null)),
            handlers.stream()
                .map(each -> whole.only(each.service(), each.name().replace('+', '$'), null)));
  }

  private Stream<Orders.Target> byKey(Orders.Target whole) {
    return prefixes.isEmpty()
        ? Stream.of(whole)
        : prefixes.stream().map(prefix -> whole.only(whole.service(), whole.handler(), prefix));
  }
}
