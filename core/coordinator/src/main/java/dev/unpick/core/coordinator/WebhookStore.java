package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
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
import java.util.Objects;
import java.util.TreeMap;

/** Keeps the webhooks. The node that leads finds their events, and sends them. */
final class WebhookStore {
  private static final int MAX_WEBHOOKS = 16;

  private final StateTable<String, Subscription> byName;
  private final StateTable<String, Long> additions;
  private final RepairStore repairs;
  private final AuditTrail trail;
  private final FirstAnswers answers;

  WebhookStore(Staging staging, RepairStore repairs, AuditTrail trail, FirstAnswers answers) {
    this.answers = answers;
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
    String name = endpoint.name();
    List<Object> content = List.of(name, endpoint.origin(), endpoint.events());
    long order = Hashes.of(0, Json.write(List.of(author, endpoint.origin(), endpoint.events())));
    var note = new AuditCommand.Note(author, "webhook-add", endpoint.toString());
    once(note, content, () -> create(endpoint, order), now);
    answers.requireUnrevoked(author); // The answer has the secret.
    require(
        Objects.equals(additions.get(name), order) && byName.get(name) != null,
        Problem.CONFLICT,
        "This order added the webhook %s, which has since been removed, or lost in a resume"
            .formatted(name));
    return Objects.requireNonNull(byName.get(name));
  }

  /** An order that release 0.7.0 took has no first answer, but it has its audit entry. */
  private void once(AuditCommand.Note note, Object content, Runnable effect, long now) {
    var _ =
        answers.once(
            "webhook ",
            note.author(),
            content,
            () -> {
              if (trail.numberOf(note) == null) {
                effect.run();
              }
              return trail.add(note, now).number();
            });
  }

  private void create(WebhookEndpoint endpoint, long order) {
    String name = endpoint.name();
    require(byName.get(name) == null, Problem.CONFLICT, "There is a webhook " + name + " already");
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
    byName.put(name, new Subscription(endpoint, 0, cursor, DeliveryQueue.EMPTY));
    additions.put(name, order);
  }

  private List<Subscription> remove(WebhookCommand.RemoveWebhook order, long now) {
    String name = order.name();
    Runnable removal =
        () -> {
          require(byName.get(name) != null, Problem.NOT_FOUND, "There is no webhook " + name);
          byName.put(name, null);
          additions.put(name, null);
        };
    once(new AuditCommand.Note(order.author(), "webhook-remove", name), name, removal, now);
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

  /** Returns those whose additions pages have brought back. No page has their secrets. */
  List<String> forgetLost() {
    List<String> lost =
        additions.all(Tables.Webhooks.ADDITIONS).stream()
            .map(found -> new String(Staging.untagged(found.key()), UTF_8))
            .filter(name -> byName.get(name) == null)
            .toList();
    lost.forEach(name -> additions.put(name, null));
    return lost;
  }

  private List<Subscription> all() {
    return byName.all(Tables.Webhooks.BY_NAME).stream().map(StateTable.Found::value).toList();
  }
}
