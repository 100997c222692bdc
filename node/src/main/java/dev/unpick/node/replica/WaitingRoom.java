package dev.unpick.node.replica;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that may wait in one kind of queue, in all of a node's replicas together. A busy queue
 * can have all of them, and still the others are served. Each bound lets in one more item of any
 * size, so that a large one can be served.
 */
final class WaitingRoom {
  /** A queue with less takes more, however full the others are. */
  private static final long LEAST_LINE_BYTES = 256 << 10;

  private static final long MOST_LINE_BYTES = 32 << 20;

  private final long capacity;
  private final AtomicLong used = new AtomicLong();

  WaitingRoom(long capacity) {
    this.capacity = capacity;
  }

  /** One queue's part, which that queue's lock guards. */
  final class Line {
    private long own;

    /** Counts an item, if there is room. */
    boolean admit(long bytes) {
      if (own >= MOST_LINE_BYTES || (own >= LEAST_LINE_BYTES && used.get() >= capacity)) {
        return false;
      }
      own += bytes;
      used.addAndGet(bytes);
      return true;
    }

    void release(long bytes) {
      own -= bytes;
      used.addAndGet(-bytes);
    }
  }
}
