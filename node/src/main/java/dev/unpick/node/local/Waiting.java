package dev.unpick.node.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls for what another process does. */
final class Waiting {
  private static final Duration GAP = Duration.ofMillis(20);

  private Waiting() {}

  /** Returns whether the condition came to hold in time. */
  static boolean until(BooleanSupplier condition, Duration patience) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > patience.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(GAP);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new LocalFailure("Interrupted while waiting for a node");
      }
    }
    return true;
  }
}
