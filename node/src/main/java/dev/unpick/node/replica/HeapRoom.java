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
 * The bytes that one kind of large work may hold in all of a node's replicas. Each piece asks once.
 * Whatever it waits for afterwards, its room comes back in the end, so nothing waits in a circle.
 */
final class HeapRoom {
  /** A group that cannot commit must not stop the others. */
  static final Duration USUAL_PATIENCE = Duration.ofSeconds(10);

  private final int actionBytes;
  private final Semaphore free;
  private final Executor afterPatience;
  private final Set<Share> owners = ConcurrentHashMap.newKeySet();

  /** Beside the largest action there is room for half as much. */
  HeapRoom(long actionBytes, Duration patience) {
    this.actionBytes = Math.toIntExact(actionBytes);
    free = new Semaphore(this.actionBytes + this.actionBytes / 2, true);
    afterPatience = CompletableFuture.delayedExecutor(patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** How many shares have not been abandoned. */
  int owners() {
    return owners.size();
  }

  /** The claims of one machine or replica. */
  final class Share {
    private final Set<Claim> finished = ConcurrentHashMap.newKeySet();
    private volatile boolean abandoned;

    Share() {
      owners.add(this);
    }

    /** For work whose size is not known until it has run. */
    Workers.Room await() {
      return take(actionBytes);
    }

    Workers.Room await(int bytes) {
      Claim claim = take(Math.min(bytes, actionBytes));
      claim.shrinkTo(bytes);
      return claim;
    }

    private Claim take(int bytes) {
      free.acquireUninterruptibly(bytes);
      return new Claim(bytes);
    }

    boolean isAbandoned() {
      return abandoned;
    }

    /** Its owner has gone, and will release nothing more. */
    void abandon() {
      abandoned = true;
      owners.remove(this);
      finished.forEach(Claim::release);
    }

    private final class Claim implements Workers.Room {
      private int held;

      Claim(int bytes) {
        held = bytes;
      }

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
