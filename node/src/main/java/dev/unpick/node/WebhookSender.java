package dev.unpick.node;

import dev.unpick.connectors.WebhookConnector;
import dev.unpick.core.inspect.EventFinder;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.Subscription;
import dev.unpick.model.webhook.WebhookEndpoint;
import dev.unpick.node.auth.Sealer;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.PeriodicTasks;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this node leads the coordinator, finds and sends each webhook's events. Each has a thread,
 * so a slow receiver delays no other. An event is saved before it is sent, and crossed off after.
 */
final class WebhookSender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
  private static final Duration POLL = Duration.ofMillis(500);

  private final String cluster;
  private final String self;
  private final Catalog catalog;
  private final Groups groups;
  private final Sealer sealer;
  private final Set<String> busy = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("webhooks").factory());

  WebhookSender(String cluster, String self, Catalog catalog, Groups groups, Sealer sealer) {
    this.sealer = sealer;
    this.cluster = cluster;
    this.self = self;
    this.catalog = catalog;
    this.groups = groups;
    PeriodicTasks.repeat(timer, POLL, POLL, this::poll);
  }

  private void poll() {
    if (self.equals(groups.leader(Catalog.COORDINATOR))
        && ask(new WebhookCommand.ListWebhooks()) instanceof Reply.Subscriptions webhooks
        && !webhooks.all().isEmpty()
        && mayLeave()) {
      for (Subscription webhook : webhooks.all()) {
        if (busy.add(webhook.endpoint().name())) {
          Thread.startVirtualThread(() -> serve(webhook.endpoint()));
        }
      }
    }
  }

  /** A restore holds events as it does outside effects. The cursors find them afterwards. */
  private boolean mayLeave() {
    return ask(new RestoreCommand.ShowRestore(null, 1)) instanceof Reply.Restored restore
        && !restore.status().held();
  }

  private void serve(WebhookEndpoint endpoint) {
    try {
      // Its last thread may have saved since the listing.
      if (ask(new WebhookCommand.ListWebhooks()) instanceof Reply.Subscriptions webhooks) {
        webhooks.all().stream().filter(it -> it.endpoint().equals(endpoint)).forEach(this::advance);
      }
    } catch (Refusal e) {
      LOG.debug("The webhook {} must wait: {}", endpoint, e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("The webhook {} failed, and will be tried again", endpoint, e);
    } finally {
      busy.remove(endpoint.name());
    }
  }

  private void advance(Subscription saved) {
    Optional<Subscription> next = EventFinder.advance(catalog, this::askAll, cluster, saved, now());
    Subscription webhook = next.orElse(saved);
    boolean leads = next.isEmpty() || save(webhook);
    while (leads && webhook.queue().due(now()).isPresent()) {
      webhook = webhook.next(webhook.cursor(), sendOne(webhook.endpoint(), webhook.queue()));
      leads = save(webhook) && webhook.queue().pausedUntilMicros() == 0;
    }
  }

  private DeliveryQueue sendOne(WebhookEndpoint endpoint, DeliveryQueue queue) {
    DeliveryQueue.Event event = queue.due(now()).orElseThrow();
    Optional<String> url = sealer.open(endpoint.url());
    Optional<String> secret = sealer.open(endpoint.secret());
    if (url.isEmpty() || secret.isEmpty()) {
      return queue.failed(
          event,
          "It was added under another peers.secret. Put that back, or add the webhook anew",
          0,
          now());
    }
    var opened =
        new WebhookEndpoint(
            endpoint.name(), url.get(), endpoint.origin(), endpoint.events(), secret.get());
    try (var connector = new WebhookConnector(opened)) {
      Outcome outcome = connector.send(event);
      return switch (outcome.kind()) {
        case DONE -> queue.delivered(event);
        case REFUSED -> queue.stopped(outcome.text());
        default -> queue.failed(event, outcome.text(), outcome.retryAfterMicros(), now());
      };
    }
  }

  private boolean save(Subscription next) {
    return ask(new WebhookCommand.SaveWebhook(next)) instanceof Reply.Subscriptions;
  }

  private Reply ask(Command command) {
    return askAll(List.of(new Leaders.Ask(Catalog.COORDINATOR, command))).getFirst();
  }

  private List<Reply> askAll(List<Leaders.Ask> asks) {
    var answers =
        asks.stream().map(ask -> groups.execute(ask.group(), List.of(ask.command()))).toList();
    return answers.stream().map(answer -> answer.join().getFirst()).toList();
  }

  private long now() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, groups.clock().instant());
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
