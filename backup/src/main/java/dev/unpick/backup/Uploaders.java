package dev.unpick.backup;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Finds out from the backup whether a node that no peer can reach still runs. */
public final class Uploaders {
  /** A leader uploads every two seconds. */
  private static final Duration WATCH = Duration.ofSeconds(5);

  private static final Duration RECENT = Duration.ofMinutes(1);

  private final Incarnation own;
  private final InstantSource clock;

  /** By node, the time of its last upload, as of a moment. */
  private record Look(Instant at, Map<String, Long> uploads) {
    boolean agreesOn(String node, Look other) {
      return Objects.equals(uploads.get(node), other.uploads.get(node));
    }
  }

  /** From before the last watch. A resume asks once for each group and node. */
  private volatile Look watched = new Look(Instant.MIN, Map.of());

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

  /** One that has not uploaded for long may have only just been elected. */
  private boolean watch(String node) {
    Look before = look();
    Look earlier = watched;
    if (earlier.at.isAfter(before.at.minus(RECENT)) && earlier.agreesOn(node, before)) {
      return false;
    }
    LockSupport.parkNanos(WATCH.toNanos());
    watched = before;
    return !look().agreesOn(node, before);
  }

  private Look look() {
    return new Look(
        clock.instant(),
        own.heads().noted().stream().collect(Collectors.toMap(Heads.Head::node, Heads.Head::time)));
  }
}
