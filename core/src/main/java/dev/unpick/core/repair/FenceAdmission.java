package dev.unpick.core.repair;

/**
 * Lets a few requests through a wide fence, so that none need wait for all of a long history. Each
 * one gives the repair one more request to replay, and only replayed requests earn a pass. So they
 * add at most a seventh to its work, and it still ends.
 */
final class FenceAdmission {
  private static final int REPLAYS_PER_PASS = 8;

  /** Clients retry in bursts. */
  private static final int MOST_PASSES = 64;

  /** While the frontier stands still, a key that is written would only miss its next switch too. */
  private static final long STALL_MICROS = 300_000;

  private long replays;
  private long frontierMovedAt;

  void frontierMoved(long now) {
    replays = isStalled(now) ? 0 : replays;
    frontierMovedAt = now;
  }

  /** By how many the requests that have a draft have changed. */
  void earn(long requests) {
    replays = Math.min(replays + requests, MOST_PASSES * REPLAYS_PER_PASS);
  }

  boolean pass(long now) {
    boolean passes = replays >= REPLAYS_PER_PASS && !isStalled(now);
    replays -= passes ? REPLAYS_PER_PASS : 0;
    return passes;
  }

  private boolean isStalled(long now) {
    return Math.abs(now - frontierMovedAt) > STALL_MICROS;
  }
}
