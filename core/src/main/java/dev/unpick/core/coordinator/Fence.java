package dev.unpick.core.coordinator;

/**
 * Pauses live actions on rows under repair while the frontier gains too little on the clock. Leases
 * grow up to a cap, and then the gaps between them shrink. Losing a fence is always safe.
 */
final class Fence {
  private static final long FIRST_LEASE_MICROS = 20_000;
  private static final long LEASE_CAP_MICROS = 150_000;
  private static final long FIRST_GAP_MICROS = 100_000;
  private static final long LEAST_GAP_MICROS = 12_000;

  /** After this many fences in a row, only longer ones can end the repair. */
  private static final int PATIENCE = 40;

  private static final long LAST_CAP_MICROS = 700_000;

  private long lease = FIRST_LEASE_MICROS;
  private long gap = FIRST_GAP_MICROS;
  private int inARow;
  private int number;
  private long until;
  private long lookedAt;
  private long frontierThen;

  /** The last fence's number, or 0. */
  int number() {
    return number;
  }

  long remainingMicros(long now) {
    return Math.max(0, until - now);
  }

  /**
   * Returns whether a fence begins.
   *
   * @param futile the frontier waits for something that no fence can hurry, such as a silent
   *     partition
   */
  boolean consider(long frontierClock, boolean futile, long now) {
    if (now < Math.max(lookedAt, until) + gap) {
      return false;
    }
    boolean slow =
        !futile && frontierThen != 0 && frontierClock - frontierThen < 2 * (now - lookedAt);
    lookedAt = now;
    frontierThen = frontierClock;
    if (!slow) {
      inARow = 0;
      gap = FIRST_GAP_MICROS;
      return false;
    }
    number++;
    until = now + lease;
    long cap = ++inARow > PATIENCE ? LAST_CAP_MICROS : LEASE_CAP_MICROS;
    gap = lease >= LEASE_CAP_MICROS ? Math.max(LEAST_GAP_MICROS, gap / 2) : gap;
    lease = Math.min(cap, 2 * lease);
    return true;
  }
}
