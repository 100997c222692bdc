package dev.unpick.lab.simulate;

import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.lab.oracle.GivenOrder;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The orders in force once the coordinator has lost some repairs: the revocations that it has taken
 * over, and the verdicts that each action has on record.
 */
record AdoptedOrders(MemoryCluster cluster, Replicas replicas, Repairs repairs) {
  /** Each repair as done and without rulings, and one more that has all the revocations. */
  List<RepairView> views() {
    var log = new RevocationLog(new Staging(cluster.coordinator().store(), 0, 1));
    var revocations = new ArrayList<Ruling>();
    for (String principal : Clients.REVOCABLE) {
      revocations.addAll(log.current().of(principal).revocations());
    }
    long last = repairs.all().size() + 1L;
    return LongStream.rangeClosed(1, last)
        .mapToObj(id -> done(id, id == last ? revocations : List.of()))
        .toList();
  }

  List<GivenOrder> verdicts(RepairView repair) {
    var orders = new ArrayList<GivenOrder>();
    for (MemoryStore store :
        repair.id() > repairs.all().size() ? replicas.stores() : List.<MemoryStore>of()) {
      new Archive(store)
          .forEachRevised(
              action -> {
                for (VerdictLog.Entry entry : action.verdicts().inForce()) {
                  orders.add(
                      new GivenOrder(entry.verdict(), !entry.verdict().answers(), List.of(), 0, 0));
                }
              });
    }
    return orders;
  }

  private static RepairView done(long id, List<Ruling> rulings) {
    return new RepairView(
        id,
        RepairView.State.DONE,
        rulings,
        List.of(),
        id,
        null,
        1,
        1,
        1,
        0,
        0,
        List.of(),
        List.of(),
        0,
        true,
        List.of(),
        List.of(),
        null,
        List.of());
  }
}
