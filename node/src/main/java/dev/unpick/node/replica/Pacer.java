package dev.unpick.node.replica;

/**
 * Spaces a leader's log entries. An entry costs much the same CPU whatever its size, so it waits
 * until it is worth sending, within limits that follow how long commits take.
 *
 * <ul>
 *   <li>A lone client is never kept waiting for company, and after a quiet spell the first entry
 *       goes out at once.
 *   <li>A busy group sends the next entry about when the last one commits.
 *   <li>Commits that take longer than they can are a sign of a crowded machine. A group with little
 *       traffic then waits longer, which leaves the cores to those that have real work.
 * </ul>
 */
final class Pacer {
  static final long LONE_GAP_NANOS = 1_000_000;
  static final long BUSY_GAP_NANOS = 4_000_000;
  static final long USUAL_GAP_NANOS = 10_000_000;
  static final long MAX_YIELD_NANOS = 40_000_000;

  /** From this many inputs on, they cost more than the entry that carries them. */
  private static final int WORTHWHILE_INPUTS = 32;

  private static final double SMOOTHING = 16;

  /** The quickest commit is forgotten slowly, in case the network or the disk has changed. */
  private static final int FORGETTING = 8192;

  /** Widens while waiting gathers more work, and narrows when it does not. */
  private long patienceNanos = LONE_GAP_NANOS;

  private long lastNanos;
  private double meanInputs = 1;
  private double meanGapNanos = USUAL_GAP_NANOS;
  private long quickestCommitNanos = Long.MAX_VALUE;
  private double meanDelayNanos;

  Pacer(long nowNanos) {
    lastNanos = nowNanos - USUAL_GAP_NANOS;
  }

  /** Zero or less if an entry may go out now. One with repair in it yields less. */
  long nanosUntilDue(long nowNanos, boolean repairing) {
    double commit = Math.min(quickestCommitNanos, USUAL_GAP_NANOS) + meanDelayNanos;
    double shortest = Math.max(commit, BUSY_GAP_NANOS);
    double yielded = Math.min((repairing ? 1 : 3) * meanDelayNanos, MAX_YIELD_NANOS);
    double longest = patienceNanos < USUAL_GAP_NANOS ? patienceNanos : USUAL_GAP_NANOS + yielded;
    double gathering = WORTHWHILE_INPUTS * meanGapNanos / meanInputs;
    return lastNanos + (long) Math.min(Math.max(gathering, shortest), longest) - nowNanos;
  }

  /**
   * Notes an entry.
   *
   * @param inputs the commands and messages in it
   * @param others its slices of repair, plus one if it overlaps an entry that has not committed yet
   */
  void sent(long nowNanos, int inputs, int others) {
    meanGapNanos += (nowNanos - lastNanos - meanGapNanos) / SMOOTHING;
    meanInputs += (Math.max(1, inputs) - meanInputs) / SMOOTHING;
    lastNanos = nowNanos;
    long next = inputs + others > 1 ? patienceNanos * 3 / 2 : patienceNanos * 7 / 8;
    patienceNanos = Math.clamp(next, LONE_GAP_NANOS, USUAL_GAP_NANOS);
  }

  /** Notes how long an entry took to commit. */
  void committed(long nanos) {
    quickestCommitNanos = Math.min(quickestCommitNanos, nanos);
    long delay = Math.min(nanos - quickestCommitNanos, MAX_YIELD_NANOS);
    quickestCommitNanos += delay / FORGETTING;
    meanDelayNanos += (delay - meanDelayNanos) / SMOOTHING;
  }
}
