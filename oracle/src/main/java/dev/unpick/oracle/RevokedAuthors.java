package dev.unpick.oracle;

import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Whose orders are revoked, as one repair after another is published. */
final class RevokedAuthors {
  /** A revocation, and the reinstatements that have ended it and are not stopped. */
  private record Made(long repair, Ruling.Revoke revoke, List<Long> endedBy) {}

  private final Map<String, List<Made>> made = new HashMap<>();

  void add(long repair, Ruling.OnPrincipal ruling) {
    List<Made> all = made.computeIfAbsent(ruling.principal(), _ -> new ArrayList<>());
    switch (ruling) {
      case Ruling.Revoke revoke -> all.add(new Made(repair, revoke, new ArrayList<>()));
      case Ruling.Retract(_, long stopped) -> all.removeIf(each -> each.repair == stopped);
      case Ruling.Reinstate _ -> all.forEach(each -> each.endedBy.add(repair));
      case Ruling.Restore(_, long stopped) ->
          all.forEach(each -> each.endedBy.remove(Long.valueOf(stopped)));
      case Ruling.Unblock _ -> {}
    }
  }

  /**
   * The repairs that revoke an order, with a filter that is accepted. Each came after the order.
   */
  List<Long> revoking(GivenOrder order, Predicate<@Nullable Selector> accepts) {
    return order.names().stream()
        .flatMap(name -> made.getOrDefault(name, List.of()).stream())
        .filter(each -> each.endedBy.isEmpty() && each.repair > order.lastRepair())
        .filter(
            each ->
                order.atMicros() >= each.revoke.sinceMicros()
                    && order.atMicros() < each.revoke.untilMicros()
                    && accepts.test(each.revoke.only()))
        .map(Made::repair)
        .toList();
  }
}
