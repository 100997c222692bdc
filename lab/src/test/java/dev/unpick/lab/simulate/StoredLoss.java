package dev.unpick.lab.simulate;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.oracle.LostHistory;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;
import java.util.Set;

/**
 * What the oracle must be told of the resume that {@link StoredTroubles} makes.
 *
 * @param kept the resumed partition's actions, as stored
 * @param stored those of all partitions
 */
record StoredLoss(
    MemoryCluster cluster, int partition, long stoppedAt, Set<Position> kept, List<Action> stored)
    implements LostHistory {
  /** The cluster has not run yet. */
  static StoredLoss of(MemoryCluster cluster, long stoppedAt) {
    Group resumed = cluster.partitionOf("shop", "k0");
    return new StoredLoss(
        cluster,
        resumed.number(),
        stoppedAt,
        Replicas.history(resumed.store()).keySet(),
        cluster.partitions().stream()
            .flatMap(it -> Replicas.history(it.store()).values().stream())
            .map(Revised::action)
            .toList());
  }

  @Override
  public boolean has(Position action) {
    return action.isLive()
        && action.partition() == partition
        && action.clock() < stoppedAt
        && !kept.contains(action);
  }

  @Override
  public boolean mayHaveShown(Reads.Remote read) {
    return read.partition() == partition;
  }

  @Override
  public List<Action> orphans() {
    return stored.stream()
        .filter(
            it ->
                it.position().isLive()
                    && it.origin() instanceof Origin.Called call
                    && has(call.parent()))
        .toList();
  }

  @Override
  public boolean mayRepeatWork(long repair) {
    return new CoordinatorArchive(cluster.coordinator().store()).mayRepeatWork(repair);
  }
}
