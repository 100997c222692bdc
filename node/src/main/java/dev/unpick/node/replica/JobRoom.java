package dev.unpick.node.replica;

import dev.unpick.core.partition.Workers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The bytes that all of a node's large repair jobs may hold until their work is committed. A job
 * that runs takes as much as the largest action, and afterwards what it has weighed. It asks only
 * once, and needs no worker to give it back, so jobs cannot wait for each other in a circle.
 */
final class JobRoom {
  /** A group that cannot commit must not stop the others' repairs. */
  static final Duration USUAL_PATIENCE = Duration.ofSeconds(10);

  private final int actionBytes;
  private final Semaphore free;
  private final Executor afterPatience;

  /** Beside one job that runs, others may wait for their commits with half as much. */
  JobRoom(long actionBytes, Duration patience) {
    this.actionBytes = Math.toIntExact(actionBytes);
    free = new Semaphore(this.actionBytes + this.actionBytes / 2, true);
    afterPatience = CompletableFuture.delayedExecutor(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** One machine's claims. */
  final class Share {
    private final Set<Claim> finished = ConcurrentHashMap.newKeySet();
    private volatile boolean abandoned;

    Workers.Room await() {
      free.acquireUninterruptibly(actionBytes);
      return new Claim();
    }

    /** The machine has gone, and will merge nothing more. */
    void abandon() {
      abandoned = true;
      finished.forEach(Claim::release);
    }

    private final class Claim implements Workers.Room {
      private int held = actionBytes;

      @Override
      public void shrinkTo(long bytes) {
        finished.add(this);
        keep(bytes);
        if (abandoned) {
          release();
        } else {
          afterPatience.execute(this::release);
        }
      }

      @Override
      public void release() {
        finished.remove(this);
        keep(0);
      }

      private synchronized void keep(long bytes) {
        int kept = (int) Math.min(held, bytes);
        free.release(held - kept);
        held = kept;
      }
    }
  }
}
