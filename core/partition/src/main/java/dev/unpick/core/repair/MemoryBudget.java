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

  /** A share of this size leaves more room beside the other uses than they ever take together. */
  private static final long AMPLE_BYTES = 64 << 20;

  private int generosity() {
    return share() >= AMPLE_BYTES ? 2 : 1;
  }

  private long share() {
    return workers.memory() / Math.max(1, shares.getAsInt());
  }

  /** For keys and their segments. The square makes the tiny caches of tests store nearly all. */
  long openKeys() {
    long entries = settings.cacheEntries();
    return generosity() * Math.min(share() / 4, 8 * entries * entries);
  }

  /**
   * The same before heavy keys are spilled in small pieces. Light ones leave memory first, which
   * costs far less.
   */
  long heavyKeys() {
    return openKeys() + (generosity() - 1) * openKeys() / 2;
  }

  long cachedDrafts() {
    return generosity() * Math.min(share() / 8, 10_000L * settings.cacheEntries());
  }

  long queuedVisits() {
    return share() / 8;
  }

  /** Of no concern to a node. It makes the tiny caches of tests store nearly all visits. */
  long mostQueuedVisits() {
    long entries = settings.cacheEntries();
    return 32 * entries * entries;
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
