package dev.unpick.model.webhook;

/**
 * One webhook, and how far it has got.
 *
 * @param version rises with each save, so that a node which has lost the lead overwrites nothing
 */
public record Subscription(
    WebhookEndpoint endpoint, long version, EventCursor cursor, DeliveryQueue queue) {
  public Subscription next(EventCursor moved, DeliveryQueue changed) {
    return new Subscription(endpoint, version + 1, moved, changed);
  }
}
