package dev.unpick.lab.standin;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Service;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Something that a receiver acted on. A request that it deduplicated or refused is not one.
 *
 * @param reference empty if the receiver is a handler, which is not told
 */
public record Received(
    long atMicros,
    Attempt.Verb verb,
    String kind,
    String key,
    String reference,
    String payload,
    List<String> amends) {
  /** The order in which one effect's operations were opened. */
  static final Comparator<Received> BY_OPERATION =
      Comparator.comparingInt(
          request ->
              Integer.parseInt(
                  request.key, request.key.lastIndexOf('.') + 1, request.key.length(), 10));

  public static Received of(Attempt attempt, long nowMicros) {
    return new Received(
        nowMicros,
        attempt.verb(),
        attempt.kind(),
        attempt.key(),
        attempt.reference(),
        attempt.payload(),
        attempt.amends());
  }

  /** The effect that a recorded action received, if it was an effect's way into a service. */
  public static Optional<Received> of(Action action, Catalog catalog) {
    if (!(action.origin() instanceof Origin.Request request)
        || !request.principal().equals(Caller.EFFECTS.principal())
        || !action.run().isDone()) {
      return Optional.empty();
    }
    String key = request.idempotencyKey();
    return sender(key, catalog).effects().stream()
        .filter(
            kind ->
                kind.route() instanceof EffectKind.Inside<?> inside
                    && inside.endpoint().name().equals(action.handler()))
        .findFirst()
        .map(
            kind ->
                new Received(
                    action.wallMicros(),
                    Attempt.Verb.SEND,
                    kind.name(),
                    key,
                    "",
                    action.run().input(),
                    List.of()));
  }

  static Service sender(String key, Catalog catalog) {
    String token = EffectId.tokenOf(key);
    return catalog.ofPartition(Integer.parseInt(token, 0, token.indexOf('-'), 10)).service();
  }
}
