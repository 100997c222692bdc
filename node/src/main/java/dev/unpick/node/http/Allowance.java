package dev.unpick.node.http;

import dev.unpick.client.wire.Batches;
import java.util.concurrent.atomic.AtomicLong;

/** A share of the heap for what all clients together may have the node hold. Thread-safe. */
final class Allowance {
  private static final long MOST_BYTES = 256 << 20;

  private final AtomicLong left;

  Allowance(long bytes) {
    left = new AtomicLong(bytes);
  }

  static Allowance ofHeap() {
    return new Allowance(
        Math.clamp(Runtime.getRuntime().maxMemory() / 16, 2L * Batches.MAX_BYTES, MOST_BYTES));
  }

  /** Takes nothing if too little is left. */
  boolean take(long bytes) {
    if (left.addAndGet(-bytes) >= 0) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  void giveBack(long bytes) {
    left.addAndGet(bytes);
  }
}
