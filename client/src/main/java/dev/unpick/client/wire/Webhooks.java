package dev.unpick.client.wire;

import dev.unpick.model.webhook.EventType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of the requests and answers about webhooks. */
public final class Webhooks {
  private Webhooks() {}

  /** Without {@code events}, it gets every type. */
  public record Add(String name, String url, @Nullable List<EventType> events, String reason) {}

  /** The secret is shown only here. */
  public record Added(String name, String secret) {}

  public record Remove(String reason) {}

  /**
   * How a webhook fares.
   *
   * @param origin its URL without the path, which may be a secret
   * @param dropped events that were given up after three days
   * @param failure why the last attempt failed, or empty
   */
  public record Summary(
      String name,
      String origin,
      List<EventType> events,
      long delivered,
      int waiting,
      long dropped,
      String failure) {}

  public record Listing(List<Summary> webhooks) {}
}
