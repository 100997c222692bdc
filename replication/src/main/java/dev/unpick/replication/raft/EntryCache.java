package dev.unpick.replication.raft;

import dev.unpick.model.HeapShare;
import java.util.function.IntSupplier;

/**
 * The part of the heap in which a process's groups keep entries that are on disk already, for a
 * follower that is behind. A node that is down is behind in all of them at once.
 *
 * @param groups how many share it
 */
record EntryCache(long bytes, IntSupplier groups) {
  private static final long MAX_SHARE_BYTES = 8 << 20;

  static EntryCache ofHeap(IntSupplier groups) {
    return new EntryCache(HeapShare.LOG_CACHE.of(Runtime.getRuntime().maxMemory()), groups);
  }

  long share() {
    return Math.min(bytes / Math.max(1, groups.getAsInt()), MAX_SHARE_BYTES);
  }
}
