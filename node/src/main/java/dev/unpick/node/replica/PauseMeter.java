package dev.unpick.node.replica;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Measures for what share of the time this process cannot run, by how late a sleeping thread wakes.
 * That shows a throttled or starved machine, and a collector that takes most of it. One pause,
 * however long, is one round, and makes no node slow.
 */
final class PauseMeter {
  static final int SLOW_ROUNDS = 3;
  static final int RECOVERY_ROUNDS = 10;

  private static final long NAP_NANOS = Duration.ofMillis(25).toNanos();
  private static final int SLOW_PERCENT = 60;

  /** A node that is paused for no more than this is much quicker than a slow one. */
  private static final int QUICK_PERCENT = 20;

  private long watchedNanos;
  private long lateNanos;
  private int contraryRounds;
  private volatile boolean slow;
  private volatile boolean quick;

  void watchUntil(BooleanSupplier stopped) {
    Thread.ofPlatform()
        .daemon()
        .name("pause-meter")
        .start(
            () -> {
              for (long last = System.nanoTime(); !stopped.getAsBoolean(); ) {
                LockSupport.parkNanos(NAP_NANOS);
                long now = System.nanoTime();
                wokeAfter(now - last);
                last = now;
              }
            });
  }

  synchronized void wokeAfter(long nanos) {
    watchedNanos += nanos;
    lateNanos += Math.max(0, nanos - NAP_NANOS);
  }

  /** About once a second. */
  synchronized void endRound() {
    long percent = 100 * lateNanos / Math.max(1, watchedNanos);
    watchedNanos = 0;
    lateNanos = 0;
    contraryRounds = (percent >= SLOW_PERCENT) == slow ? 0 : contraryRounds + 1;
    if (contraryRounds >= (slow ? RECOVERY_ROUNDS : SLOW_ROUNDS)) {
      slow = percent >= SLOW_PERCENT;
      contraryRounds = 0;
    }
    quick = !slow && percent <= QUICK_PERCENT;
  }

  boolean isSlow() {
    return slow;
  }

  boolean isQuick() {
    return quick;
  }
}
