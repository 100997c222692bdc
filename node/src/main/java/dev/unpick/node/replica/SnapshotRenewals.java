package dev.unpick.node.replica;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.replication.ReplicatedLog;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * Frees what snapshots keep of files that their stores have rewritten, when the disk is tight. A
 * group that takes no writes would otherwise keep its rows twice, for good.
 */
final class SnapshotRenewals {
  private static final int TIGHT_RESERVES = 4;

  /** A snapshot first writes what its store has in memory. */
  private static final int LEAST_RESERVE_PART = 4;

  private static final long LEAST_GAIN_BYTES = 4 << 20;

  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(true);

  /** Once a second, from one thread. It renews the one that frees most. */
  void keepUp(NodeReport.Disk disk, boolean isRoomWanted, Collection<Replica> replicas) {
    boolean isTight = isRoomWanted || disk.freeBytes() < TIGHT_RESERVES * disk.reserveBytes();
    if (!isTight
        || !renewal.isDone()
        || disk.freeBytes() < disk.reserveBytes() / LEAST_RESERVE_PART) {
      return;
    }
    ReplicatedLog best = null;
    long most = LEAST_GAIN_BYTES;
    for (Replica replica : replicas) {
      long bytes = replica.replacedBytes();
      if (bytes > most) {
        best = replica.log();
        most = bytes;
      }
    }
    renewal = best == null ? renewal : best.renewSnapshot();
  }
}
