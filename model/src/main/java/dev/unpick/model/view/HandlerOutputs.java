package dev.unpick.model.view;

import dev.unpick.sdk.Declaration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a stretch of history shows a handler to write and call, live and in repairs.
 *
 * @param seen the least that would have allowed those actions
 * @param declared what it declares now, or null
 */
public record HandlerOutputs(
    String service,
    String handler,
    long actions,
    Declaration seen,
    @Nullable Declaration declared) {
  /** One for each handler, in the order in which they first appear. */
  public static List<HandlerOutputs> merged(Stream<HandlerOutputs> parts) {
    var byName = new LinkedHashMap<String, HandlerOutputs>();
    parts.forEach(it -> byName.merge(it.service + "." + it.handler, it, HandlerOutputs::plus));
    return List.copyOf(byName.values());
  }

  private HandlerOutputs plus(HandlerOutputs other) {
    return new HandlerOutputs(
        service, handler, actions + other.actions, seen.plus(other.seen), declared);
  }
}
