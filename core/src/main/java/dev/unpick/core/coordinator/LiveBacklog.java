package dev.unpick.core.coordinator;

import dev.unpick.model.Position;

/**
 * Waits until a frontier has reached the present. Live work may keep it behind for ever, so it
 * waits only a few times.
 */
final class LiveBacklog {
  private static final int MOST_WAITS = 4;
  private static final long NEAR_MICROS = 200_000;

  private int waitsLeft = MOST_WAITS;
  private long awaitedClock;

  /** The clock is the furthest of all partitions. */
  void observe(Position frontier, long clock) {
    if (awaitedClock == 0) {
      awaitedClock = clock;
    }
    if (waitsLeft > 0 && frontier.clock() > awaitedClock) {
      waitsLeft = clock - frontier.clock() > NEAR_MICROS ? waitsLeft - 1 : 0;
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
