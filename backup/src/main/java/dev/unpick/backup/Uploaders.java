package dev.unpick.backup;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Finds out from the backup whether a node that no peer can reach still runs. */
public final class Uploaders {
  /** A leader uploads every two seconds. */
  private static final Duration WATCH = Duration.ofSeconds(5);

  /** Linked nodes' clocks differ by no more. */
  private static final Duration RECENT = Duration.ofMinutes(10);

  private final Incarnation own;
  private final InstantSource clock;

  /** By node, the last upload that has been watched. A resume asks once for each group. */
  private final Map<String, Long> watched = new ConcurrentHashMap<>();

  public Uploaders(Incarnation own, InstantSource clock) {
    this.own = own;
    this.clock = clock;
  }

  /** It blocks for some seconds. A backup that does not answer shows nothing. */
  public boolean isAtWork(String node) {
    return CompletableFuture.supplyAsync(() -> watch(node), Thread::startVirtualThread)
        .orTimeout(WATCH.multipliedBy(2).toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> false)
        .join();
  }

  private boolean watch(String node) {
    long last = lastUploadOf(node);
    if (Window.instant(last).isBefore(clock.instant().minus(RECENT))
        || watched.getOrDefault(node, 0L) == last) {
      return false;
    }
    LockSupport.parkNanos(WATCH.toNanos());
    watched.put(node, last);
    return lastUploadOf(node) != last;
  }

  private long lastUploadOf(String node) {
    return own.heads().noted().stream()
        .filter(head -> head.node().equals(node))
        .mapToLong(Heads.Head::time)
        .findAny()
        .orElse(0);
  }
}
