package dev.unpick.core.outbox;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps other orders off the effects of one that has been checked, while it is checked in other
 * partitions. It is not stored, and lapses if the order stalls.
 */
final class Reservations {
  private static final long LIFETIME_MICROS = 5_000_000;

  private record Reservation(Set<EffectId> effects, long untilMicros) {}

  private final Map<Control.Author, Reservation> byOrder = new LinkedHashMap<>();

  void reserve(Control.Author order, Set<EffectId> effects, long now) {
    byOrder.put(order, new Reservation(Set.copyOf(effects), now + LIFETIME_MICROS));
  }

  /** Ends an order's reservation, and all that have lapsed. */
  void end(Control.Author order, long now) {
    byOrder.remove(order);
    byOrder.values().removeIf(it -> it.untilMicros <= now);
  }

  void requireFree(EffectId effect) {
    byOrder.forEach(
        (order, reservation) -> {
          if (reservation.effects.contains(effect)) {
            throw new Refusal(
                Problem.CONFLICT,
                "The effect %s is being answered by %s. List the decisions again"
                    .formatted(effect, order.principal()));
          }
        });
  }
}
