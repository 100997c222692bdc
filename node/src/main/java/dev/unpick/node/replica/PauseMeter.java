package dev.unpick.node.replica;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Measures for how long this process cannot run, by how late a sleeping thread wakes. That shows a
 * throttled or starved machine, and a collector that takes much of it. Lateness past a tolerated
 * share of the time adds up to a debt, which running freely pays off. One pause, however long,
 * makes no node slow.
 */
final class PauseMeter {
  /** On any busy machine a thread waits this long for a core. */
  private static final long SHORTEST_COUNTED_NANOS = Duration.ofMillis(20).toNanos();

  private static final long LONGEST_COUNTED_NANOS = Duration.ofMillis(400).toNanos();
  private static final long SLOW_DEBT_NANOS = Duration.ofMillis(600).toNanos();
  private static final long QUICK_DEBT_NANOS = Duration.ofMillis(100).toNanos();

  /** A slow node has to run freely for up to this long. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(10).toNanos();

  /** Past the tolerated share. A node that runs half the time is there. */
  private static final double GRAVE_SHARE = 0.15;

  private final long napNanos;
  private final double tolerated;
  private double debtNanos;
  private double excess;
  private long recentNanos;
  private long recentLateNanos;
  private volatile long lateNanos;
  private volatile boolean slow;
  private volatile boolean quick;

  /** Nodes that share cores all wait for them, and by chance one does so more than another. */
  PauseMeter(boolean sharesCores) {
    napNanos = Duration.ofMillis(sharesCores ? 25 : 10).toNanos();
    tolerated = sharesCores ? 0.55 : 0.2;
  }

  void watchUntil(BooleanSupplier stopped) {
    Thread.ofPlatform()
        .daemon()
        .name("pause-meter")
        .start(
            () -> {
              for (long last = System.nanoTime(); !stopped.getAsBoolean(); ) {
                LockSupport.parkNanos(napNanos);
                long now = System.nanoTime();
                wokeAfter(now - last);
                last = now;
              }
            });
  }

  synchronized void wokeAfter(long nanos) {
    long late = Math.max(0, nanos - napNanos);
    lateNanos += late;
    long counted = late < SHORTEST_COUNTED_NANOS ? 0 : Math.min(late, LONGEST_COUNTED_NANOS);
    recentNanos += napNanos + counted;
    recentLateNanos += counted;
    debtNanos =
        Math.clamp(
            debtNanos + counted - tolerated * (napNanos + counted), 0, tolerated * RECOVERY_NANOS);
    slow = slow ? debtNanos > 0 : debtNanos >= SLOW_DEBT_NANOS;
    quick = !slow && debtNanos < QUICK_DEBT_NANOS;
  }

  /** How the time since the last call has been. */
  synchronized Capacity.Sign takeSign() {
    excess = (double) recentLateNanos / Math.max(1, recentNanos) - tolerated;
    recentNanos = 0;
    recentLateNanos = 0;
    if (!slow) {
      return Capacity.Sign.WELL;
    }
    return excess <= 0
        ? Capacity.Sign.RECOVERING
        : excess < GRAVE_SHARE ? Capacity.Sign.SLOW : Capacity.Sign.SICK;
  }

  /** The share of the time behind the last sign for which it was late, past what is tolerated. */
  synchronized double lastExcess() {
    return excess;
  }

  /** In all, since the start. */
  long lateNanos() {
    return lateNanos;
  }

  boolean isSlow() {
    return slow;
  }

  boolean isQuick() {
    return quick;
  }
}
