package dev.unpick.node.http;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Webhooks;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.EventType;
import dev.unpick.model.webhook.Subscription;
import dev.unpick.model.webhook.WebhookEndpoint;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.auth.Sealer;
import dev.unpick.node.replica.Groups;
import java.net.URI;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** Adds, lists and removes webhooks. */
record WebhookRoutes(Groups groups, Sealer sealer) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][\\w-]{0,62}");
  private static final int MAX_URL_CHARS = 2000;
  private static final int SECRET_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  void mount(Routes routes) {
    routes.get(
        "/v1/webhooks",
        Permission.INSPECT,
        exchange -> listing(ask(exchange, new WebhookCommand.ListWebhooks())));
    routes.post("/v1/webhooks", Permission.OPERATE, this::add);
    routes.post("/v1/webhooks/:name/remove", Permission.OPERATE, this::remove);
  }

  private Webhooks.Added add(Exchange exchange) {
    Webhooks.Add order = exchange.body(Webhooks.Add.class);
    if (!NAME.matcher(order.name()).matches()) {
      throw new IllegalArgumentException(
          "name must start with a letter and have at most 63 letters, digits, _ or -");
    }
    List<EventType> events = requireNonNullElse(order.events(), List.of(EventType.values()));
    if (events.isEmpty() || events.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("events must name one type or more, or be left out");
    }
    URI url = checked(order.url());
    var key = new byte[SECRET_BYTES];
    RANDOM.nextBytes(key);
    var endpoint =
        new WebhookEndpoint(
            order.name(),
            sealer.seal(url.toASCIIString()),
            url.getScheme() + "://" + url.getRawAuthority(),
            events.stream().distinct().toList(),
            sealer.seal("whsec_" + Base64.getEncoder().encodeToString(key)));
    var command = new WebhookCommand.AddWebhook(exchange.author(order.reason()), endpoint);
    WebhookEndpoint stored = ask(exchange, command).getFirst().endpoint();
    // The coordinator cannot tell a repeat by its URL.
    if (!sealer.open(stored.url()).equals(Optional.of(url.toASCIIString()))) {
      throw new RefusedException(
          Reply.refuse(Problem.CONFLICT, "There is a webhook " + order.name() + " already"));
    }
    return new Webhooks.Added(order.name(), sealer.open(stored.secret()).orElseThrow());
  }

  private static URI checked(String text) {
    Admission.checkLength("url", text.length(), MAX_URL_CHARS);
    URI url = URI.create(text);
    if (!List.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null
        || url.getUserInfo() != null
        || url.getPort() > 0xFFFF) {
      throw new IllegalArgumentException(
          "url must be http(s)://HOST[:PORT][/PATH], with no password");
    }
    return url;
  }

  private Webhooks.Listing remove(Exchange exchange) {
    String reason = exchange.body(Webhooks.Remove.class).reason();
    return listing(
        ask(
            exchange,
            new WebhookCommand.RemoveWebhook(exchange.author(reason), exchange.path("name"))));
  }

  private static Webhooks.Listing listing(List<Subscription> all) {
    return new Webhooks.Listing(
        all.stream().map(it -> summary(it.endpoint(), it.queue())).toList());
  }

  private static Webhooks.Summary summary(WebhookEndpoint endpoint, DeliveryQueue queue) {
    return new Webhooks.Summary(
        endpoint.name(),
        endpoint.origin(),
        endpoint.events(),
        queue.delivered(),
        queue.waiting().size(),
        queue.dropped(),
        queue.failure());
  }

  private List<Subscription> ask(Exchange exchange, WebhookCommand command) {
    Reply reply = Vouched.ask(groups, Catalog.COORDINATOR, exchange.identity(), command).join();
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return ((Reply.Subscriptions) reply).all();
  }
}
