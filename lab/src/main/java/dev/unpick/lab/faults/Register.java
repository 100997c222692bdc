package dev.unpick.lab.faults;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Judges the reads of a cell that one client sets to 1, 2, 3 and so on. Such a history is
 * linearizable exactly if no read returns a value whose write had not begun, or one below a value
 * that was acknowledged or returned before the read began. So it needs no search and no memory.
 */
final class Register {
  private final AtomicLong begun = new AtomicLong();
  private final AtomicLong settled = new AtomicLong();

  /** The next value. Call it only once the one before has been acknowledged. */
  long beginWrite() {
    return begun.incrementAndGet();
  }

  void acknowledge(long value) {
    settled.accumulateAndGet(value, Math::max);
  }

  /** The least that a read which begins now may return. */
  long beginRead() {
    return settled.get();
  }

  /** Whether the read was right. */
  boolean endRead(long least, long value) {
    if (value < least || value > begun.get()) {
      return false;
    }
    acknowledge(value);
    return true;
  }
}
