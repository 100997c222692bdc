package dev.unpick.lab.simulate;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The oracle takes a revocation's word for what came after its order. This holds that word to the
 * true order of events, whatever the clocks show: no earlier request is cancelled as a slip, and
 * each later one is cancelled or asked about.
 */
final class SlipsAreToldFromEarlierWork implements Checker {
  /**
   * A request, as it was committed.
   *
   * @param named the principals that orders had named by then
   * @param repairs how many the coordinator had recorded
   * @param micros the true time, since an unconfirmed repair can be lost and its number used again
   */
  private record Request(
      Action action, Origin.Request origin, Set<String> named, int repairs, long micros) {}

  private final MemoryCluster cluster;
  private final Repairs repairs;
  private final List<Request> requests = new ArrayList<>();
  private Set<String> named = Set.of();

  SlipsAreToldFromEarlierWork(MemoryCluster cluster, Repairs repairs) {
    this.cluster = cluster;
    this.repairs = repairs;
  }

  @Override
  public void ordered(Control order) {
    if (order instanceof Control.Revoke revoke) {
      named = new HashSet<>(named);
      revoke.revocations().forEach(each -> named.add(each.principal()));
    }
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append append : batch.records()) {
      Action action = HistoryCodec.header(append.bytes());

      if (action.origin() instanceof Origin.Request origin) {
        requests.add(
            new Request(action, origin, named, repairs.all().size(), cluster.timeline().now()));
      }
    }
  }

  @Override
  public void repairDone(RepairView repair) {
    for (Ruling ruling : repair.rulings()) {
      if (ruling instanceof Ruling.Revoke order) {
        requests.stream()
            .filter(request -> request.origin.isBy(order.principal()))
            .forEach(request -> check(repair.id(), order, request));
      }
    }
  }

  private void check(long repair, Ruling.Revoke order, Request request) {
    Action action = request.action;
    String service = cluster.catalog().ofPartition(action.position().partition()).name();
    boolean selected =
        order.spans(action.wallMicros())
            && (order.only() == null || order.only().matches(service, action));
    boolean cancelled = order.covers(service, action);
    require(
        selected || !cancelled || request.named.contains(order.principal()),
        () -> order + " takes earlier work for a slip: " + action);
    boolean isEarlier = request.repairs < repair || request.micros < repairs.of(repair).createdAt;
    require(
        isEarlier || cancelled || order.mayHaveSlipped(action),
        () -> order + " lets a slip stand, unasked: " + action);
  }
}
