package dev.unpick.core.coordinator;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.RepairView;
import java.util.List;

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

  static List<String> withDelegators(String principal) {
    return Caller.namesOf(principal);
  }
}
