package dev.unpick.lab.simulate;

import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.oracle.GivenOrder;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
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
    // A call that has moved has left its older logs where it was.
    var byHome = new LinkedHashMap<Position, Revised>();
    var latest =
        Comparator.comparing((Revised it) -> it.offered() != null)
            .thenComparingInt(it -> it.verdicts().entries().size());
    for (MemoryStore store :
        repair.id() > repairs.all().size() ? replicas.stores() : List.<MemoryStore>of()) {
      new Archive(store)
          .forEachRevised(
              it -> byHome.merge(it.action().home().position(), it, BinaryOperator.maxBy(latest)));
    }
    return byHome.values().stream()
        .flatMap(action -> action.verdicts().inForce().stream())
        .map(it -> new GivenOrder(it.verdict(), !it.verdict().answers(), List.of(), 0, 0))
        .toList();
  }

  private static RepairView done(long id, List<Ruling> rulings) {
    return new RepairView(
        id,
        RepairView.State.DONE,
        rulings,
        List.of(),
        id,
        null,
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
        List.of(),
        null,
        null,
        null,
        List.of(),
        null);
  }
}
