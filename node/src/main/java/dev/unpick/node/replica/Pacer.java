package dev.unpick.node.replica;

/**
 * Spaces a leader's log entries. An entry costs much the same CPU whatever its size, so the gap
 * widens for as long as waiting gathers more work, and narrows when it does not. A lone client is
 * never kept waiting for company, and after a quiet spell the first entry goes out at once.
 */
final class Pacer {
  static final long MIN_GAP_NANOS = 1_000_000;
  static final long MAX_GAP_NANOS = 10_000_000;

  private long gapNanos = MIN_GAP_NANOS;
  private long lastNanos;

  Pacer(long nowNanos) {
    lastNanos = nowNanos - MAX_GAP_NANOS;
  }

  /** Zero or less if an entry may go out now. */
  long nanosUntilDue(long nowNanos) {
    return lastNanos + gapNanos - nowNanos;
  }

  /**
   * Notes an entry.
   *
   * @param arrivals the requests, messages and slices of repair in it, plus one if it overlaps an
   *     entry that has not committed yet
   */
  void sent(long nowNanos, int arrivals) {
    lastNanos = nowNanos;
    long next = arrivals > 1 ? gapNanos * 3 / 2 : gapNanos * 7 / 8;
    gapNanos = Math.clamp(next, MIN_GAP_NANOS, MAX_GAP_NANOS);
  }
}
