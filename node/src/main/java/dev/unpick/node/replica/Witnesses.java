package dev.unpick.node.replica;

import dev.unpick.model.store.CommitTime;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What a node must learn from outside its disk before it leads, or sends outside effects.
 *
 * @param isAsking whether it has just started, and is still asking what was deployed meanwhile
 * @param lacksDeployment by group, whether it may need a deployment that the node does not run
 * @param keepsUpWith by its serial, whether the node runs a deployment or awaits its turn for it
 * @param backedUp asks the backup for each group's last commit, and fails if there is no answer
 */
public record Witnesses(
    BooleanSupplier isAsking,
    IntPredicate lacksDeployment,
    LongPredicate keepsUpWith,
    Supplier<CompletableFuture<Map<Integer, CommitTime>>> backedUp) {
  static final Witnesses NONE =
      new Witnesses(
          () -> false, _ -> false, _ -> true, () -> CompletableFuture.completedFuture(Map.of()));
}
