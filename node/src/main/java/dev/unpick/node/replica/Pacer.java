package dev.unpick.node.replica;

/**
 * Spaces a leader's log entries. An entry costs much the same CPU whatever its size, so the gap
 * widens for as long as waiting gathers more work, and narrows when it does not. A lone client is
 * never kept waiting for company, and after a quiet spell the first entry goes out at once.
 *
 * <p>Commits that take longer than they can are a sign of a crowded machine. A small entry then
 * waits longer still, which leaves the cores to the groups that have real work.
 */
final class Pacer {
  static final long MIN_GAP_NANOS = 1_000_000;
  static final long MAX_GAP_NANOS = 10_000_000;
  static final long MAX_YIELD_NANOS = 20_000_000;

  /** From this many inputs on, they cost more than the entry that carries them. */
  static final int WORTHWHILE_INPUTS = 32;

  private static final int SMOOTHING = 16;

  /** The quickest commit is forgotten slowly, in case the network or the disk has changed. */
  private static final int FORGETTING = 8192;

  private long gapNanos = MIN_GAP_NANOS;
  private long lastNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private long delayNanos;

  Pacer(long nowNanos) {
    lastNanos = nowNanos - MAX_GAP_NANOS;
  }

  /** Zero or less if an entry with that many inputs may go out now. */
  long nanosUntilDue(long nowNanos, int inputs) {
    boolean yields = gapNanos == MAX_GAP_NANOS && inputs < WORTHWHILE_INPUTS;
    return lastNanos
        + gapNanos
        + (yields ? Math.min(2 * delayNanos, MAX_YIELD_NANOS) : 0)
        - nowNanos;
  }

  /**
   * Notes an entry.
   *
   * @param arrivals the commands, messages and slices of repair in it, plus one if it overlaps an
   *     entry that has not committed yet
   */
  void sent(long nowNanos, int arrivals) {
    lastNanos = nowNanos;
    long next = arrivals > 1 ? gapNanos * 3 / 2 : gapNanos * 7 / 8;
    gapNanos = Math.clamp(next, MIN_GAP_NANOS, MAX_GAP_NANOS);
  }

  /** Notes how long an entry took to commit. */
  void committed(long nanos) {
    quickestNanos = Math.min(quickestNanos, nanos);
    long delay = Math.min(nanos - quickestNanos, MAX_YIELD_NANOS);
    quickestNanos += delay / FORGETTING;
    delayNanos += (delay - delayNanos) / SMOOTHING;
  }
}
