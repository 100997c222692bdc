package dev.unpick.node.replica;

import dev.unpick.model.HeapShare;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.values.BlockCache;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node with many replicas keeps for all of them, beside each one's own share.
 *
 * @param share that of each store, which shrinks as the node is given more replicas
 * @param stores lent by the bytes that a replica applies
 * @param leaders lent by the repair jobs that a leader starts
 */
record NodeMemory(
    LongSupplier share,
    IntSupplier replicas,
    @Nullable BlockCache blocks,
    MemoryPool stores,
    MemoryPool leaders) {
  static final Duration ROUND = Duration.ofMillis(250);

  private static final int REMEMBERED_ROUNDS = 16;
  private static final long LEAST_LOAN_BYTES = 2 << 20;

  static NodeMemory of(GroupsConfig config, IntSupplier replicas) {
    int expected = GroupsConfig.expectedReplicas(config.links(), config.placement());
    boolean pools = expected > MemoryPool.FEW;
    long heap = pools ? Runtime.getRuntime().maxMemory() : 0;
    return new NodeMemory(
        () ->
            Math.min(
                config.storeMemoryBytes(), GroupsConfig.storeBytesFor(replicas.getAsInt(), pools)),
        () -> Math.max(expected, replicas.getAsInt()),
        pools ? new BlockCache(HeapShare.BLOCK_CACHE.of(heap)) : null,
        new MemoryPool(
            HeapShare.STORE_LOANS.of(heap),
            Math.max(LEAST_LOAN_BYTES, config.storeMemoryBytes()),
            REMEMBERED_ROUNDS),
        new MemoryPool(HeapShare.LEADER_LOANS.of(heap), LEAST_LOAN_BYTES, REMEMBERED_ROUNDS));
  }

  long ownBytes() {
    return share.getAsLong();
  }

  StoreOptions storeOptions(long lentBytes) {
    return StoreOptions.ofMemory(
        Math.min(ownBytes() + lentBytes, GroupsConfig.MAX_STORE_BYTES),
        blocks,
        replicas.getAsInt());
  }

  void rebalance() {
    stores.rebalance();
    leaders.rebalance();
  }
}
