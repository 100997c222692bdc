package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Webhooks;
import dev.unpick.model.webhook.EventType;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick webhook}. */
@Command(
    name = "webhook",
    description = "Have other systems told of plans, finished repairs and open decisions.",
    subcommands = {
      WebhooksCommand.Add.class,
      WebhooksCommand.ListAll.class,
      WebhooksCommand.Remove.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class WebhooksCommand {
  @Command(name = "add", description = "Add a webhook, and print the secret that signs its events.")
  static final class Add extends ConnectedCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "A name of your choice.")
    private String name;

    @Parameters(index = "1", paramLabel = "URL", description = "Where to post the events.")
    private String url;

    @Option(
        names = "--event",
        split = ",",
        paramLabel = "TYPE",
        description = "Only these of ${COMPLETION-CANDIDATES}.")
    private @Nullable List<EventType> events;

    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Webhooks.Added run(Terminal terminal, Connection connection) {
      Webhooks.Added added =
          await(
              connection.operator().addWebhook(new Webhooks.Add(name, url, events, reason.text())));
      terminal.say(added.secret());
      return added;
    }
  }

  @Command(name = "list", description = "List the webhooks, and how their deliveries fare.")
  static final class ListAll extends ConnectedCommand {
    @Override
    protected Webhooks.Listing run(Terminal terminal, Connection connection) {
      Webhooks.Listing listing = await(connection.operator().webhooks());
      var table = new TextTable("Webhook", "to", "events", "delivered", "waiting", "dropped", "");
      for (Webhooks.Summary each : listing.webhooks()) {
        String events =
            each.events().stream().map(EventType::toString).collect(Collectors.joining(","));
        table.add(
            each.name(),
            each.origin(),
            each.events().size() == EventType.values().length ? "all" : events,
            each.delivered(),
            each.waiting(),
            each.dropped(),
            each.failure());
      }
      terminal.say(table.isEmpty() ? "There are none." : table.toString());
      return listing;
    }
  }

  @Command(name = "remove", description = "Remove a webhook, with the events that wait for it.")
  static final class Remove extends ConnectedCommand {
    @Parameters(paramLabel = "NAME", description = "The webhook.")
    private String name;

    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Webhooks.Listing run(Terminal terminal, Connection connection) {
      Webhooks.Listing left = await(connection.operator().removeWebhook(name, reason.text()));
      terminal.say("Removed " + name + ".");
      return left;
    }
  }
}
