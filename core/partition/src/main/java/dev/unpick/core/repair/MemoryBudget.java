package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.partition.Workers;
import java.util.function.IntSupplier;

/**
 * The bytes that one epoch may hold in memory, for each of its uses. The host divides one budget
 * among its leaders, and a partition divides its share among its epochs, so it can change at any
 * time.
 */
record MemoryBudget(Settings settings, Workers workers, IntSupplier shares) {
  private static final int ASSIGNMENT_BYTES = 512;

  private long share() {
    return workers.memory() / Math.max(1, shares.getAsInt());
  }

  /** For keys and their segments. The square makes the tiny caches of tests store nearly all. */
  long openKeys() {
    long entries = settings.cacheEntries();
    return Math.min(share() / 4, 8 * entries * entries);
  }

  long cachedDrafts() {
    return Math.min(share() / 8, 10_000L * settings.cacheEntries());
  }

  long queuedVisits() {
    return share() / 8;
  }

  /** For packets that have arrived and wait for the queue, and again for those on their way out. */
  long packets() {
    return Math.max(share() / 8, 64 << 10);
  }

  /** How many things that other partitions have said of their cells stay in the heap. */
  long remoteAssignments() {
    long entries = settings.cacheEntries();
    return Math.min(share() / 2 / ASSIGNMENT_BYTES, entries * entries / 16);
  }

  /** For the texts among what other partitions have said of their cells. */
  long remoteValues() {
    return share() / 16;
  }
}
