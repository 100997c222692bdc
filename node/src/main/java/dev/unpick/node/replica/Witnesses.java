package dev.unpick.node.replica;

import dev.unpick.model.store.CommitTime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * What a node must learn from outside its disk before it leads.
 *
 * @param lacksDeployment by group, whether it may need a deployment that the node does not run
 * @param backedUp by group, the last commit that the backup had when the node started
 */
public record Witnesses(
    IntPredicate lacksDeployment, CompletableFuture<Map<Integer, CommitTime>> backedUp) {
  static final Witnesses NONE =
      new Witnesses(_ -> false, CompletableFuture.completedFuture(Map.of()));

  boolean areAwaitedBy(int group) {
    return !backedUp.isDone() || lacksDeployment.test(group);
  }

  /** The time of the last commit that the store's group is known to have made. */
  long lastCommitMicros(int group, CommitTime ofStore) {
    CommitTime uploaded = backedUp.join().getOrDefault(group, ofStore);
    return uploaded.origin() == ofStore.origin()
        ? Math.max(uploaded.micros(), ofStore.micros())
        : ofStore.micros();
  }
}
