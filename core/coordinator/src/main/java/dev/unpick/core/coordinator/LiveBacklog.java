package dev.unpick.core.coordinator;

import dev.unpick.model.Position;

/**
 * Waits until a frontier has reached the present. Live work may keep it behind for ever, so it
 * gives up after a few waits that gained little.
 */
final class LiveBacklog {
  private static final int MOST_WAITS = 4;
  private static final long NEAR_MICROS = 200_000;

  private int waitsLeft = MOST_WAITS;
  private long awaitedClock;
  private long lastLag;

  /** The clock is the furthest of all partitions. */
  void observe(Position frontier, long clock) {
    if (awaitedClock == 0) {
      awaitedClock = clock;
    }
    if (waitsLeft > 0 && frontier.clock() > awaitedClock) {
      long lag = clock - frontier.clock();
      boolean gains = lag < lastLag * 3 / 4;
      waitsLeft = lag <= NEAR_MICROS ? 0 : gains ? waitsLeft : waitsLeft - 1;
      lastLag = lag;
      awaitedClock = clock;
    }
  }

  /** Whether all has been replayed that came before the first look. */
  boolean isReached() {
    return waitsLeft < MOST_WAITS;
  }

  boolean isReplayed() {
    return waitsLeft == 0;
  }
}
