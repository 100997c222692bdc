package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the last service in mid-run. The coordinator's replicas get the new cluster file one by one,
 * so its leaders for a while have either, and one with the old file cannot reach the new
 * partitions.
 */
final class LateService {
  private final Dice dice;
  private final MemoryCluster cluster;
  private final Catalog older = new Catalog();
  private Network.@Nullable Hold unknown;

  LateService(Dice dice, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
    List<Deployment> all = cluster.catalog().services();
    all.subList(0, Math.max(1, all.size() - 1))
        .forEach(each -> older.add(each.service(), each.partitions()));
  }

  /** Call it before the cluster first runs. All is in place when the time is up. */
  void start(long withinMicros) {
    int known = older.partitionCount();
    Network.Hold absent = cluster.network().hold((from, _) -> from > known);
    elect(true);
    int arrival = dice.between(0, (int) withinMicros / 2);
    cluster.timeline().after(arrival, absent::drop);
    for (int i = dice.oneOf(0, 2, 4); i > 0; i--) {
      boolean old = i % 2 == 1;
      cluster.timeline().after(arrival + (withinMicros - arrival) / (i + 1), () -> elect(old));
    }
    cluster.timeline().after(withinMicros, () -> elect(false));
  }

  private void elect(boolean withOldFile) {
    if (unknown != null) {
      unknown.drop();
    }
    unknown =
        withOldFile
            ? cluster
                .network()
                .hold((from, to) -> from == Catalog.COORDINATOR && to > older.partitionCount())
            : null;
    Group coordinator = cluster.coordinator();
    coordinator.lagBehind(withOldFile ? older : null);
    coordinator.restart();
  }
}
