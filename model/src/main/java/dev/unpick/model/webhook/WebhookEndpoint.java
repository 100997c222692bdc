package dev.unpick.model.webhook;

import java.util.List;

/**
 * Where a webhook's events go.
 *
 * @param origin the URL without its path, which is often a secret too and is never shown
 * @param secret {@code whsec_} and the signing key in Base64
 */
public record WebhookEndpoint(
    String name, String url, String origin, List<EventType> events, String secret) {
  @Override
  public String toString() {
    return name + " to " + origin;
  }
}
