package dev.unpick.node.replica;

import dev.unpick.node.services.Fuel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The threads that run a node's replicas. Each replica keeps to one. It has that to itself until
 * there are more replicas than threads, and then they take turns.
 */
final class ReplicaThreads implements AutoCloseable {
  /** What a turn returns when it was the last. */
  static final long DONE = Long.MIN_VALUE;

  private static final int LEAST_THREADS = 8;
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int limit;
  private final List<Loop> loops = new ArrayList<>();
  private volatile boolean closed;

  ReplicaThreads(int limit) {
    this.limit = limit;
  }

  /** More than there are cores, since a replica also waits for its disk. */
  static ReplicaThreads forThisMachine() {
    return new ReplicaThreads(
        Math.max(LEAST_THREADS, 2 * Runtime.getRuntime().availableProcessors()));
  }

  /** Spreads out those that will lead, since they have most of the work. */
  synchronized Slot assign(boolean leads) {
    if (loops.size() < limit) {
      loops.add(new Loop("replica-" + loops.size()));
      loops.getLast().thread.start();
    }
    Loop loop =
        Collections.min(
            loops,
            Comparator.comparingInt((Loop it) -> leads ? it.leaders : 0)
                .thenComparingInt(it -> it.replicas));
    loop.leaders += leads ? 1 : 0;
    loop.replicas++;
    return new Slot(loop);
  }

  /** Each thread ends once its replicas have had their last turns. */
  @Override
  public synchronized void close() {
    closed = true;
    loops.forEach(loop -> LockSupport.unpark(loop.thread));
  }

  /** One replica's place on its thread. */
  static final class Slot {
    private final Loop loop;
    private volatile boolean woken;

    private Slot(Loop loop) {
      this.loop = loop;
    }

    Thread thread() {
      return loop.thread;
    }

    /** It stands still while the thread is stuck. Any thread may ask. */
    long rounds() {
      return loop.rounds;
    }

    /** Has the next turn come at once. Any thread may. */
    void wake() {
      if (!woken) {
        woken = true;
        LockSupport.unpark(loop.thread);
      }
    }

    /**
     * Has the thread take turns until one returns {@link #DONE} or throws.
     *
     * @param turn returns the nanoseconds until the next one is due
     * @return completes on that thread, exceptionally with what the last turn threw
     */
    CompletableFuture<?> start(LongSupplier turn) {
      var turns = new Turns(this, turn);
      loop.running.add(turns);
      LockSupport.unpark(loop.thread);
      return turns.end;
    }
  }

  private static final class Turns {
    final Slot slot;
    final LongSupplier turn;

    final CompletableFuture<Slot> end = new CompletableFuture<>();

    long dueNanos = System.nanoTime();

    Turns(Slot slot, LongSupplier turn) {
      this.slot = slot;
      this.turn = turn;
    }

    void takeIfDue() {
      if (!slot.woken && System.nanoTime() - dueNanos < 0) {
        return;
      }
      slot.woken = false;
      try {
        long sleep = turn.getAsLong();
        if (sleep == DONE) {
          slot.loop.running.remove(this);
          end.complete(slot);
        } else {
          dueNanos = System.nanoTime() + sleep;
        }
      } catch (RuntimeException | Error e) {
        slot.loop.running.remove(this);
        end.completeExceptionally(e);
      }
    }
  }

  private final class Loop {
    final Thread thread;
    final List<Turns> running = new CopyOnWriteArrayList<>();
    volatile long rounds;
    int leaders;
    int replicas;

    Loop(String name) {
      thread = Fuel.thread(name, this::run);
    }

    private void run() {
      for (long round = 0; !closed || !running.isEmpty(); rounds = ++round) {
        for (Turns turns : running) {
          turns.takeIfDue();
        }
        // Asked afresh, since a turn that waited for something may have used up a wake-up.
        long now = System.nanoTime();
        long sleep = closed && running.isEmpty() ? 0 : IDLE_NANOS;
        for (Turns turns : running) {
          sleep = Math.min(sleep, turns.slot.woken ? 0 : turns.dueNanos - now);
        }
        if (sleep > 0) {
          LockSupport.parkNanos(sleep);
        }
      }
    }
  }
}
