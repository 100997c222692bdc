package dev.unpick.lab.bench;

import dev.unpick.lab.load.Gateway;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Watches traffic for the longest time in which a partition acknowledged no write. */
final class Silences {
  private final Map<Integer, Silence> byPartition = new ConcurrentHashMap<>();

  private static final class Silence {
    private long lastNanos = System.nanoTime();
    private long longestNanos;

    synchronized void end() {
      long now = System.nanoTime();
      longestNanos = Math.max(longestNanos, now - lastNanos);
      lastNanos = now;
    }

    /** One that is still going on counts too. */
    synchronized long takeLongest() {
      long longest = Math.max(longestNanos, System.nanoTime() - lastNanos);
      longestNanos = 0;
      return longest;
    }
  }

  Gateway watching(Gateway gateway) {
    return (task, key) ->
        gateway
            .perform(task, key)
            .whenComplete(
                (result, _) -> {
                  if (result instanceof Gateway.Saved saved) {
                    of(saved.action().partition()).end();
                  }
                });
  }

  /** Since the last call for that partition. */
  long takeLongestMillis(int partition) {
    return of(partition).takeLongest() / 1_000_000;
  }

  private Silence of(int partition) {
    return byPartition.computeIfAbsent(partition, _ -> new Silence());
  }
}
