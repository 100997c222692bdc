package dev.unpick.node.replica;

import dev.unpick.model.store.CommitTime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What a node must learn from outside its disk before it leads.
 *
 * @param lacksDeployment whether the cluster may have deployed something that it does not run
 * @param backedUp by group, the last commit that the backup had when the node started
 */
public record Witnesses(
    BooleanSupplier lacksDeployment, CompletableFuture<Map<Integer, CommitTime>> backedUp) {
  static final Witnesses NONE =
      new Witnesses(() -> false, CompletableFuture.completedFuture(Map.of()));

  boolean areAwaited() {
    return !backedUp.isDone() || lacksDeployment.getAsBoolean();
  }

  /** The time of the last commit that the store's group is known to have made. */
  long lastCommitMicros(int group, CommitTime ofStore) {
    CommitTime uploaded = backedUp.join().getOrDefault(group, ofStore);
    return uploaded.origin() == ofStore.origin()
        ? Math.max(uploaded.micros(), ofStore.micros())
        : ofStore.micros();
  }
}
