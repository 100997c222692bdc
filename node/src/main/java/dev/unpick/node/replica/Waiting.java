package dev.unpick.node.replica;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Polls for what another thread, process or machine does. */
public final class Waiting {
  private static final Duration GAP = Duration.ofMillis(10);

  private Waiting() {}

  public static boolean until(BooleanSupplier condition, Duration limit) {
    return until(condition, limit, GAP);
  }

  /** Returns whether the condition came to hold in time, and before any interrupt. */
  public static boolean until(BooleanSupplier condition, Duration limit, Duration gap) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline >= 0 || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(gap.toNanos());
    }
    return true;
  }
}
