package dev.unpick.core.repair;

import dev.unpick.model.Position;

/**
 * Keeps keys from switching while an attempt replays the live work that has joined it, since that
 * can change them again. Such work may never stop, so it waits only a few times.
 */
final class LiveBacklog {
  private static final int MOST_WAITS = 3;
  private static final long NEAR_MICROS = 200_000;

  private int looksLeft;
  private long awaitedClock;

  /** The attempt has been applied by a clock value. */
  void begin(long clock) {
    looksLeft = MOST_WAITS + 1;
    awaitedClock = clock;
  }

  boolean isReplayed(Position frontier, long clock) {
    if (looksLeft > 0 && frontier.clock() > awaitedClock) {
      looksLeft = clock - frontier.clock() > NEAR_MICROS ? looksLeft - 1 : 0;
      awaitedClock = clock;
    }
    return looksLeft == 0;
  }
}
