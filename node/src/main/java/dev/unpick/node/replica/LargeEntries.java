package dev.unpick.node.replica;

import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.store.Batch;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Has a node's leaders take turns with large entries. Every replica holds several copies of one
 * until it is applied, so what a heap allows for one action it does not allow for each partition.
 */
final class LargeEntries {
  /** A group that cannot commit must not stop the others. */
  static final Duration USUAL_PATIENCE = Duration.ofSeconds(2);

  /** Full batches of small actions stay below it, and never wait. */
  private static final long LARGE_BYTES = 3 * QuotaMeter.LIMIT;

  private final Semaphore free = new Semaphore(1, true);
  private final Duration patience;

  LargeEntries(Duration patience) {
    this.patience = patience;
  }

  /** One leader's claim, used only on its thread. */
  final class Turn {
    private boolean held;
    private boolean claimed;
    private int unsettled;

    /** Takes the turn for the batch that is being built, unless another leader has it. */
    boolean claim() {
      held = held || free.tryAcquire();
      claimed = held;
      return held;
    }

    /** Waits, if the batch is large, for other leaders' large ones. Returns whether it is. */
    boolean begin(Batch batch) {
      if (!claimed && bytesOf(batch) <= LARGE_BYTES) {
        return false;
      }
      claimed = false;
      unsettled++;
      try {
        held = held || free.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      return true;
    }

    /** A drain has made no batch, so whatever claimed the turn has not used it. */
    void pass() {
      claimed = false;
      if (unsettled == 0) {
        abandon();
      }
    }

    /** One large batch has been applied. */
    void end() {
      if (--unsettled == 0 && !claimed) {
        abandon();
      }
    }

    void abandon() {
      claimed = false;
      if (held) {
        held = false;
        free.release();
      }
    }
  }

  private static long bytesOf(Batch batch) {
    long bytes = 0;
    for (Batch.Put put : batch.puts()) {
      byte[] value = put.value();
      bytes += value == null ? 0 : value.length;
    }
    for (Batch.Append record : batch.records()) {
      bytes += record.bytes().length;
    }
    return bytes;
  }
}
