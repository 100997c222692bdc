package dev.unpick.node.replica;

import dev.unpick.node.services.Fuel;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run a node's replicas. Each has its own if there are few. Otherwise they share a
 * {@link RunQueue}.
 */
final class ReplicaThreads implements AutoCloseable {
  private static final int LEAST_THREADS = 8;

  private final int limit;
  private final RunQueue shared;
  private int own;

  /** See {@link RunQueue} for the beat. */
  ReplicaThreads(int limit, LongSupplier beatNanos) {
    this.limit = limit;
    shared = new RunQueue(limit, beatNanos);
  }

  /** More than there are cores, since a replica also waits for its disk. */
  static ReplicaThreads forThisMachine(NodeLoad load) {
    int limit = Math.max(LEAST_THREADS, 2 * Runtime.getRuntime().availableProcessors());
    return new ReplicaThreads(limit, load::beatNanos);
  }

  /** For one of so many replicas. */
  synchronized Slot assign(long replicas) {
    return replicas <= limit && own < limit ? new OwnThread("replica-" + own++) : shared.newSlot();
  }

  /**
   * Whether replicas share threads, and those leave half of the cores to others just now. There are
   * two threads for each core.
   */
  boolean haveTimeToSpare() {
    return shared.keepsUpOn(limit / 4);
  }

  /** Each thread ends once its replicas have had their last turns. */
  @Override
  public void close() {
    shared.close();
  }

  private static final class OwnThread extends Slot {
    private final String name;
    private volatile @Nullable Thread runner;

    OwnThread(String name) {
      this.name = name;
    }

    @Override
    void wake() {
      if (!woken) {
        woken = true;
        LockSupport.unpark(runner);
      }
    }

    @Override
    void begin() {
      Thread started = Fuel.thread(name, this::run);
      runner = started;
      started.start();
    }

    private void run() {
      for (long sleep; (sleep = takeTurn()) != DONE; ) {
        long dueNanos = System.nanoTime() + sleep;
        for (; sleep > 0 && !woken; sleep = dueNanos - System.nanoTime()) {
          LockSupport.parkNanos(sleep);
        }
      }
    }
  }
}
