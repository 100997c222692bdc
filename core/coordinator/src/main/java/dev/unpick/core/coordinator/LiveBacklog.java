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

  void observe(Position frontier, Reports reports) {
    long clock = reports.furthestClock();
    if (awaitedClock == 0) {
      awaitedClock = clock;
    }
    if (waitsLeft > 0 && frontier.clock() > awaitedClock) {
      long lag = clock - frontier.clock();
      boolean gains = lag < lastLag * 3 / 4;
      // The frontier rests on the oldest report and the clock on the newest, whatever is replayed.
      boolean isNear = lag <= NEAR_MICROS + 2 * reports.gapMicros();
      waitsLeft = isNear ? 0 : gains ? waitsLeft : waitsLeft - 1;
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
