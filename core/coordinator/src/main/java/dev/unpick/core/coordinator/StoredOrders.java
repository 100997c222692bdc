package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** What people have ordered, for tools that read a coordinator's store which no node runs. */
public record StoredOrders(Store store) {
  /** Each comes with the number of its repair. */
  public void forEachInRepair(ObjLongConsumer<RepairView.Order> visitor) {
    var repairs = new RepairStore(staging());
    for (long id = 1; id <= repairs.coordinatorState().lastRepair; id++) {
      for (RepairView.Order order : repairs.findOrThrow(id).orders) {
        if (!order.principal().startsWith("$")) {
          visitor.accept(order, id);
        }
      }
    }
  }

  public void forEachOutsideRepairs(Consumer<AuditEntry> visitor) {
    new AuditTrail(staging()).forEach(visitor);
  }

  /** With each of its decisions and amendments. */
  public List<Ruling> rulingsOf(long id) {
    Repair repair = new RepairStore(staging()).findOrThrow(id);
    var rulings = new ArrayList<Ruling>(repair.rulings);
    if (repair.phase() != Phase.DISCARDED) {
      new CoordinatorArchive(store).verdicts(id).forEach(it -> rulings.add(it.verdict()));
    }
    return rulings;
  }

  private Staging staging() {
    return new Staging(store, 0, 1);
  }
}
