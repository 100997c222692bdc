package dev.unpick.replication.raft;

/**
 * Judges a replica's disk by its fellows'. It is slow once they have kept committing entries long
 * before it had them, and until it has had no long write for a while.
 */
final class SlowDisk {
  private static final int LONG_WRITE_TICKS = 3;
  private static final int SLOW_TICKS = 100;

  private int outpacedTicks;
  private int evidence;
  private volatile boolean slow;

  /**
   * Once a tick, about the write that is under way.
   *
   * @param isCommitted whether its entries have committed without it
   */
  void tick(int ticksRunning, boolean isCommitted) {
    outpacedTicks = isCommitted ? Math.min(ticksRunning, outpacedTicks + 1) : 0;
    boolean isLong = (slow ? ticksRunning : outpacedTicks) >= LONG_WRITE_TICKS;
    evidence = Math.clamp(evidence + (isLong ? 1L : -1L), 0, SLOW_TICKS);
    if (evidence == 0 || evidence == SLOW_TICKS) {
      slow = evidence > 0;
    }
  }

  /** Any thread may ask. */
  boolean isSlow() {
    return slow;
  }
}
