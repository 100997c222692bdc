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

  /** One queue's part. One thread at a time adds to it, and any may release. */
  final class Line {
    private final AtomicLong own = new AtomicLong();

    boolean isFull() {
      long bytes = own.get();
      return bytes >= MOST_LINE_BYTES || (bytes >= LEAST_LINE_BYTES && used.get() >= capacity);
    }

    /** Counts an item, if there is room. */
    boolean admit(long bytes) {
      if (isFull()) {
        return false;
      }
      add(bytes);
      return true;
    }

    /** Counts an item that is in memory already. */
    void add(long bytes) {
      own.addAndGet(bytes);
      used.addAndGet(bytes);
    }

    void release(long bytes) {
      add(-bytes);
    }
  }
}
