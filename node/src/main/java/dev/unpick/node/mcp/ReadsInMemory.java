package dev.unpick.node.mcp;

import dev.unpick.client.RefusedException;
import dev.unpick.core.live.ReadSets;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand.Read;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Bounds the bytes of all tasks' reads that one node holds at a time. Thread-safe. */
final class ReadsInMemory {
  /** Three groups send their copies, and a write carries one more. */
  private static final int COPIES = 4;

  static final int LARGEST = COPIES * ReadSets.MAX_BYTES;

  private static final int PATIENCE_SECONDS = 8;

  private final Semaphore bytes;

  ReadsInMemory(long share) {
    bytes = new Semaphore(Math.clamp(share, 2 * LARGEST, Integer.MAX_VALUE), true);
  }

  /** A set's size is known only once it has come, so room for the largest is taken first. */
  <T> T using(Supplier<List<Read>> fetch, Function<List<Read>, T> use) {
    awaitRoom();
    int held = LARGEST;
    try {
      List<Read> reads = fetch.get();
      held = Math.clamp(COPIES * reads.stream().mapToLong(Read::bytes).sum(), 0, LARGEST);
      bytes.release(LARGEST - held);
      return use.apply(reads);
    } finally {
      bytes.release(held);
    }
  }

  private void awaitRoom() {
    try {
      if (bytes.tryAcquire(LARGEST, PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new RefusedException(Problem.OVERLOADED, "Too many reads are being cited here at once");
  }
}
