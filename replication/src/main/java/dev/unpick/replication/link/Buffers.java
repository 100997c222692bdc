package dev.unpick.replication.link;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The buffers that a node's connections borrow while bytes are on their way. A node can have a
 * thousand connections, of which most are idle. Any thread may use it.
 */
final class Buffers {
  private static final int BYTES = 64 << 10;

  private final Deque<ByteBuffer> spare = new ConcurrentLinkedDeque<>();

  /** An empty buffer. The last that was given back is the likeliest to be in a cache. */
  ByteBuffer borrow() {
    ByteBuffer used = spare.pollFirst();
    return used == null ? ByteBuffer.allocate(BYTES) : used.clear();
  }

  void giveBack(ByteBuffer buffer) {
    spare.addFirst(buffer);
  }
}
