package dev.unpick.node.replica;

/**
 * Spaces a leader's log entries. An entry costs much the same CPU whatever its size, so a group has
 * a budget of them: one for each gap, and a few that it may save up.
 *
 * <ul>
 *   <li>Traffic that stays within the budget never waits, nor does a short chain of look-ups.
 *   <li>A group whose entries are full enough sends the next one about when the last one commits.
 *   <li>Commits that take longer than they can are a sign of a crowded machine. A group with little
 *       traffic then waits longer, which leaves the cores to those that have real work.
 * </ul>
 */
final class BatchTimer {
  static final long LEAST_GAP_NANOS = 500_000;
  static final long CROWDED_GAP_NANOS = 10_000_000;
  static final long BUSY_GAP_NANOS = 4_000_000;
  static final long MAX_YIELD_NANOS = 40_000_000;
  static final long REPAIR_GAP_NANOS = 4_000_000;
  static final long LEAST_TICK_NANOS = 10_000_000;
  static final int SAVED_ENTRIES = 8;

  /**
   * Commits that are slower than the quickest by this much are the disk's or the network's doing.
   */
  private static final double JITTER_NANOS = 2_000_000;

  /** By this much, and the machine is as good as crowded, however few replicas it has. */
  private static final double STRAINED_NANOS = 6_000_000;

  /** From this many inputs on, they cost more than the entry that carries them. */
  private static final int WORTHWHILE_INPUTS = 32;

  private static final double SMOOTHING = 16;

  /** The quickest commit is forgotten slowly, in case the network or the disk has changed. */
  private static final int FORGETTING = 8192;

  /** Only commits measure the delay, so a group that just answers reads would keep it for ever. */
  private static final long DELAY_LIFETIME_NANOS = 1_000_000_000;

  private final NodeLoad load;

  /** When the entries so far would have ended, had each waited for its gap. */
  private long paidUntilNanos;

  private long lastNanos;
  private double meanInputs = 1;
  private double meanGapNanos;
  private long quickestCommitNanos = Long.MAX_VALUE;
  private double meanDelayNanos;
  private long measuredNanos;

  BatchTimer(long nowNanos, NodeLoad load) {
    this.load = load;
    long usualGapNanos = load.gapNanos();
    meanGapNanos = (double) usualGapNanos;
    lastNanos = nowNanos - usualGapNanos;
    paidUntilNanos = nowNanos - SAVED_ENTRIES * usualGapNanos;
  }

  long tickNanos() {
    return load.tickNanos();
  }

  /** Zero or less if an entry may go out now. One with repair in it yields less. */
  long nanosUntilDue(long nowNanos, boolean repairing) {
    return paidUntilNanos + gapNanos(repairing) - nowNanos;
  }

  /**
   * The same while few of its entries await their commits. Slow commits then space entries by
   * themselves, and only for as long as they last, so only a crowded machine yields any more.
   */
  long nanosUntilDueAtRest(long nowNanos, boolean repairing) {
    long due = nanosUntilDue(nowNanos, repairing);
    long gap = Math.max(usualGapNanos(), repairing ? REPAIR_GAP_NANOS : 0);
    return isCrowded() ? due : Math.min(due, lastNanos + gap - nowNanos);
  }

  /** Whether commits take much longer than they can. */
  boolean isStrained() {
    return meanDelayNanos > STRAINED_NANOS;
  }

  /** Whether an entry costs more than the inputs that it carries. */
  boolean hasLightEntries() {
    return meanInputs < WORTHWHILE_INPUTS;
  }

  /** Whether the machine's cores are worth more than a few milliseconds of latency. */
  boolean isCrowded() {
    return load.gapNanos() > CROWDED_GAP_NANOS / 2;
  }

  boolean sharesCores() {
    return load.sharesCores();
  }

  /** Notes an entry, with the commands and messages in it. */
  void sent(long nowNanos, int inputs, boolean repairing) {
    if (nowNanos - measuredNanos > DELAY_LIFETIME_NANOS) {
      meanDelayNanos = 0;
    }
    long gap = gapNanos(repairing);
    // One that was full has not waited, and leaves no debt.
    paidUntilNanos =
        nowNanos + Math.clamp(paidUntilNanos + gap - nowNanos, -SAVED_ENTRIES * gap, 0);
    meanGapNanos += (nowNanos - lastNanos - meanGapNanos) / SMOOTHING;
    meanInputs += (Math.max(1, inputs) - meanInputs) / SMOOTHING;
    lastNanos = nowNanos;
  }

  /** Notes how long an entry took to commit. */
  void committed(long nanos) {
    quickestCommitNanos = Math.min(quickestCommitNanos, nanos);
    long delay = Math.min(nanos - quickestCommitNanos, MAX_YIELD_NANOS);
    measuredNanos = lastNanos;
    quickestCommitNanos += delay / FORGETTING;
    meanDelayNanos += (delay - meanDelayNanos) / SMOOTHING;
  }

  /** How long it takes until an entry is worth its cost. */
  private double gatheringNanos() {
    return WORTHWHILE_INPUTS * meanGapNanos / meanInputs;
  }

  /** A busy leader's one thread is full long before its node is. */
  private long usualGapNanos() {
    boolean isBusy = gatheringNanos() < (double) load.longestGapNanos();
    return isBusy ? load.longestGapNanos() : load.gapNanos();
  }

  private long gapNanos(boolean repairing) {
    long usualGapNanos = usualGapNanos();
    if (repairing && usualGapNanos < CROWDED_GAP_NANOS) {
      // A repair makes commits slower, and yielding to that would only pass it on to live writes.
      return Math.max(usualGapNanos, REPAIR_GAP_NANOS);
    }
    double strain =
        Math.clamp((meanDelayNanos - JITTER_NANOS) / (STRAINED_NANOS - JITTER_NANOS), 0, 1);
    double crowding = Math.max(strain, (double) usualGapNanos / CROWDED_GAP_NANOS);
    double usual = crowding * CROWDED_GAP_NANOS;
    double commit = Math.min((double) quickestCommitNanos, usual) + meanDelayNanos;
    double shortest = Math.max(commit, Math.min((double) BUSY_GAP_NANOS, usual));
    double yielded =
        Math.min(
            (repairing && !load.sharesCores() ? 1 : 3) * meanDelayNanos, (double) MAX_YIELD_NANOS);
    return (long) Math.min(Math.max(gatheringNanos(), shortest), usual + crowding * yielded);
  }
}
