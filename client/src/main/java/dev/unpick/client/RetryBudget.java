package dev.unpick.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds how often one client repeats requests that a leader had kept waiting in vain, as for a
 * look-up. Those may be what overloads a third partition, which no one lane can see. Successes earn
 * such retries, so they trickle while nothing works, and double each round once it does.
 * Thread-safe.
 */
final class RetryBudget {
  static final int MOST = 2048;
  static final int FREE_PER_SECOND = 200;

  private static final double PER_SUCCESS = 0.2;
  private static final int PER_RETRIED_SUCCESS = 2;

  private final LongAdder successes = new LongAdder();
  private final LongAdder retriedSuccesses = new LongAdder();
  private double balance = MOST;
  private long earnedAt;

  RetryBudget(long now) {
    earnedAt = now;
  }

  void succeeded(boolean wasBudgeted) {
    (wasBudgeted ? retriedSuccesses : successes).increment();
  }

  /** Returns how many of the wanted retries may go now. */
  synchronized int take(int wanted, long now) {
    long nanos = Math.max(0, now - earnedAt);
    earnedAt += nanos;
    double earned =
        (double) FREE_PER_SECOND * nanos / TimeUnit.SECONDS.toNanos(1)
            + PER_SUCCESS * successes.sumThenReset()
            + PER_RETRIED_SUCCESS * retriedSuccesses.sumThenReset();
    balance = Math.min(MOST, balance + earned);
    int granted = Math.min(wanted, (int) balance);
    balance -= granted;
    return granted;
  }
}
