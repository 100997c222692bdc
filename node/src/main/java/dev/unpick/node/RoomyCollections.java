package dev.unpick.node;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The full collections that are known to have left room. G1 may take several to find one piece for
 * a large array. The news comes late, and from a full heap not at all. It allocates nothing.
 */
final class RoomyCollections {
  private static final int LOOKS = 10;

  private final AtomicLong allUpTo;

  RoomyCollections(long earlier) {
    allUpTo = new AtomicLong(earlier);
  }

  /** They are numbered from 1, and come in order. */
  void add(long number) {
    allUpTo.compareAndSet(number - 1, number);
  }

  /** Whether all up to that one did. The news of later ones is not waited for. */
  boolean awaitAll(long last, long lookNanos) {
    for (int look = 0; look < LOOKS && allUpTo.get() < last; look++) {
      LockSupport.parkNanos(lookNanos);
    }
    return allUpTo.get() >= last;
  }
}
