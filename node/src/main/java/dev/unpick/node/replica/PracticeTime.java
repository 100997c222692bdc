package dev.unpick.node.replica;

import java.time.Duration;

/**
 * The time that all of a node's replicas have for {@link LeaderWarmUp}. They share one compiler, so
 * one practises at a time, and for at most half of the time. Thread-safe.
 */
final class PracticeTime {

  static final long TOTAL_NANOS = Duration.ofSeconds(4).toNanos();

  private volatile long nanosLeft = TOTAL_NANOS;
  private long restUntilNanos;
  private boolean isTaken;

  PracticeTime(long now) {
    restUntilNanos = now;
  }

  boolean isSpent() {
    return nanosLeft <= 0;
  }

  /** A caller that gets the turn must {@link #end} it. */
  synchronized boolean take(long now) {
    boolean isFree = !isTaken && !isSpent() && now - restUntilNanos >= 0;
    isTaken |= isFree;
    return isFree;
  }

  synchronized void end(long start, long now) {
    isTaken = false;
    nanosLeft = nanosLeft - (now - start);
    restUntilNanos = now + (now - start);
  }
}
