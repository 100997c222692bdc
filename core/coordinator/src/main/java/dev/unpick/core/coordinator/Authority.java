package dev.unpick.core.coordinator;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.util.List;
import java.util.Objects;

/**
 * On whose authority an order was given, and when.
 *
 * @param names its author, those that delegated to that, and their grants
 * @param lastRepair the last that there was then. For an earlier release, that which has the order
 */
record Authority(List<String> names, long atMicros, long lastRepair) {
  static Authority of(RepairView.Order order, List<String> via, long lastRepair) {
    List<String> names = withDelegators(order.principal());
    names.addAll(via);
    return new Authority(names, order.atMicros(), lastRepair);
  }

  /** All whose revocation would refuse an order. */
  static List<String> namesOf(Control.Author author) {
    List<String> names = withDelegators(author.principal());
    names.addAll(Objects.requireNonNullElse(author.via(), List.of()));
    return names;
  }

  static List<String> withDelegators(String principal) {
    return Caller.namesOf(principal);
  }
}
