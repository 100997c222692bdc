package dev.unpick.node.upgrade;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.store.Batch;
import java.util.function.Supplier;

/** Adds up what the conversions of a node's stores write, and refuses what its disk cannot take. */
final class ConversionRoom {
  /** The log and the store each get every byte, and the store rewrites it. */
  private static final int COPIES = 3;

  private final Supplier<NodeReport.Disk> disk;
  private long neededBytes;

  ConversionRoom(Supplier<NodeReport.Disk> disk) {
    this.disk = disk;
  }

  /**
   * Call it before a trial writes a step, since the running node shares that disk.
   *
   * @throws IllegalArgumentException if the steps so far would not leave the disk its reserve
   */
  void askFor(Batch step) {
    neededBytes += COPIES * Upgrade.bytesOf(step);
    NodeReport.Disk now = disk.get();
    long leastBytes = now.reserveBytes() + neededBytes;
    if (now.freeBytes() < leastBytes) {
      throw new IllegalArgumentException(
          "The conversion needs at least %d MiB free on the data disk, which has %d. Add space"
              .formatted(Math.ceilDiv(leastBytes, 1 << 20), now.freeBytes() >> 20));
    }
  }
}
