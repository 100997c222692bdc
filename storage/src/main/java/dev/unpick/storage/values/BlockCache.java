package dev.unpick.storage.values;

import org.jspecify.annotations.Nullable;
import org.rocksdb.LRUCache;

/** RocksDB's cache of blocks, for one store or for all of a node's. Its library must be loaded. */
public final class BlockCache {
  private static final long LEAST_SHARD_BYTES = 1 << 20;
  private static final int MOST_SHARD_BITS = 6;

  private final long bytes;
  private @Nullable LRUCache cache;
  private int users;

  /** It takes no memory while no store uses it. */
  public BlockCache(long bytes) {
    this.bytes = bytes;
  }

  synchronized LRUCache acquire() {
    if (cache == null) {
      // A repair's workers read at once, and each shard has one lock.
      int shardBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes / LEAST_SHARD_BYTES);
      cache = new LRUCache(bytes, Math.clamp(shardBits, 0, MOST_SHARD_BITS), false, 0.8);
    }
    users++;
    return cache;
  }

  synchronized void release() {
    if (--users == 0 && cache != null) {
      cache.close();
      cache = null;
    }
  }
}
