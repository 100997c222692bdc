package dev.unpick.storage.values;

import dev.unpick.storage.file.BytePages;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The values that were put or read during one stretch of time. A generation is frozen when it is
 * full, then flushed, and then serves as a cache until its memory is needed.
 */
final class Generation {
  final Map<Integer, SpaceBuffer> spaces = new HashMap<>();

  /** Null until it is frozen. */
  @Nullable CompletableFuture<?> flush;

  private final BytePages.Pool pool;

  Generation(BytePages.Pool pool) {
    this.pool = pool;
  }

  SpaceBuffer space(int space) {
    SpaceBuffer known = spaces.get(space);
    return known != null ? known : start(space, false);
  }

  /** Replaces what it knows about a space. */
  SpaceBuffer start(int space, boolean clearedWhole) {
    var buffer = new SpaceBuffer(pool, clearedWhole);
    spaces.put(space, buffer);
    return buffer;
  }

  /** It must have been flushed, and must not be used again. */
  void release() {
    spaces.values().forEach(space -> space.table.release());
  }

  boolean isFlushed() {
    return flush != null && flush.isDone() && !flush.isCompletedExceptionally();
  }

  long bytes() {
    long bytes = 0;
    for (SpaceBuffer space : spaces.values()) {
      bytes += space.bytes();
    }
    return bytes;
  }
}
