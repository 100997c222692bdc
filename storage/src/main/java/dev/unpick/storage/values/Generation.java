package dev.unpick.storage.values;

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

  SpaceBuffer space(int space) {
    return spaces.computeIfAbsent(space, _ -> new SpaceBuffer(false));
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
