package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.EventCursor;
import dev.unpick.model.webhook.Subscription;
import dev.unpick.model.webhook.WebhookEndpoint;
import java.util.List;
import java.util.TreeMap;

/** Keeps the webhooks. The node that leads finds their events, and sends them. */
final class WebhookStore {
  private static final int MAX_WEBHOOKS = 16;

  private final StateTable<String, Subscription> byName;
  private final Register<Long> lastRemoval;
  private final StateTable<String, Long> additions;
  private final RepairStore repairs;
  private final AuditTrail trail;

  WebhookStore(Staging staging, RepairStore repairs, AuditTrail trail) {
    this.repairs = repairs;
    this.trail = trail;
    byName =
        staging.table(
            Spaces.WEBHOOKS,
            Tables.Webhooks.BY_NAME,
            name -> name.getBytes(UTF_8),
            Codec.json(Subscription.class));
    additions =
        staging.table(
            Spaces.WEBHOOKS, Tables.Webhooks.ADDITIONS, name -> name.getBytes(UTF_8), Codec.NUMBER);
    lastRemoval = staging.register(Spaces.WEBHOOKS, Tables.Webhooks.LAST_REMOVAL, Codec.NUMBER, 0L);
  }

  Reply submit(WebhookCommand command, long now) {
    return new Reply.Subscriptions(
        switch (command) {
          case WebhookCommand.AddWebhook add -> List.of(add(add.author(), add.endpoint(), now));
          case WebhookCommand.RemoveWebhook order -> remove(order, now);
          case WebhookCommand.SaveWebhook(Subscription next) -> List.of(save(next));
          case WebhookCommand.ListWebhooks _ -> all();
        },
        now);
  }

  private Subscription add(Control.Author author, WebhookEndpoint endpoint, long now) {
    requireUnrevoked(author);
    String name = endpoint.name();
    Long order = Hashes.of(0, Json.write(List.of(author, endpoint.origin(), endpoint.events())));
    Subscription known = byName.get(name);
    if (known != null) {
      require(
          !author.idempotencyKey().isEmpty() && order.equals(additions.get(name)),
          Problem.CONFLICT,
          "There is a webhook " + name + " already");
      return known;
    }
    require(
        all().size() < MAX_WEBHOOKS,
        Problem.CONFLICT,
        "A cluster has at most " + MAX_WEBHOOKS + " webhooks");
    var unfinished = new TreeMap<Long, List<String>>();
    repairs
        .active(repair -> repair.phase() != Phase.DONE || repair.isUnconfirmed())
        .forEach(repair -> unfinished.put(repair.id, List.of()));
    var cursor =
        new EventCursor(
            repairs.coordinatorState().lastRepair, unfinished, EventCursor.Decisions.NONE);
    var added = new Subscription(endpoint, 0, cursor, DeliveryQueue.EMPTY);
    byName.put(name, added);
    additions.put(name, order);
    var _ = trail.submit(new AuditCommand.Note(author, "webhook-add", endpoint.toString()), now);
    return added;
  }

  private List<Subscription> remove(WebhookCommand.RemoveWebhook order, long now) {
    requireUnrevoked(order.author());
    long hash = Hashes.of(0, Json.write(order));
    if (order.author().idempotencyKey().isEmpty() || lastRemoval.get() != hash) {
      require(
          byName.get(order.name()) != null,
          Problem.NOT_FOUND,
          "There is no webhook " + order.name());
      byName.put(order.name(), null);
      additions.put(order.name(), null);
      lastRemoval.set(hash);
      var _ =
          trail.submit(new AuditCommand.Note(order.author(), "webhook-remove", order.name()), now);
    }
    return all();
  }

  private Subscription save(Subscription next) {
    Subscription known = byName.get(next.endpoint().name());
    require(
        known != null
            && known.endpoint().equals(next.endpoint())
            && known.version() + 1 == next.version(),
        Problem.CONFLICT,
        "The webhook has changed");
    byName.put(next.endpoint().name(), next);
    return next;
  }

  private List<Subscription> all() {
    return byName.all(Tables.Webhooks.BY_NAME).stream().map(StateTable.Found::value).toList();
  }

  private void requireUnrevoked(Control.Author author) {
    require(
        Caller.namesOf(author.principal()).stream()
            .noneMatch(it -> repairs.stateOf(it).isBlocked()),
        Problem.REVOKED,
        author.principal() + " is revoked");
  }
}
