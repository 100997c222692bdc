package dev.unpick.node.replica;

/**
 * Spaces a leader's log entries. An entry costs much the same CPU whatever its size, so when
 * commits slow down, as they do on a busy machine, entries become fewer and larger. After a quiet
 * spell, the first goes out at once.
 */
final class Pacer {
  private static final long MIN_GAP_NANOS = 1_000_000;
  private static final long MAX_GAP_NANOS = 10_000_000;

  private long commitNanos;
  private long lastNanos;

  Pacer(long nowNanos) {
    lastNanos = nowNanos - MAX_GAP_NANOS;
  }

  /** Zero or less if an entry may go out now. */
  long nanosUntilDue(long nowNanos) {
    return lastNanos + Math.clamp(2 * commitNanos, MIN_GAP_NANOS, MAX_GAP_NANOS) - nowNanos;
  }

  void sent(long nowNanos) {
    lastNanos = nowNanos;
  }

  void committedAfter(long nanos) {
    commitNanos += (Math.min(nanos, MAX_GAP_NANOS) - commitNanos) / 8;
  }
}
