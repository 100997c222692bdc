package dev.unpick.node.replica;

import dev.unpick.node.services.Fuel;
import dev.unpick.replication.link.Cork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs many replicas on few threads. Any thread takes any turn that is due, so a busy replica holds
 * no other up. Most turns are shorter than the wake-up before them, so on a busy node they gather
 * for a beat, and each thread that is then called takes several. See
 * journal/tails-of-live-writes.md.
 */
final class RunQueue implements AutoCloseable {
  private static final int TURNS_PER_CALL = 16;
  private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** If no turn ends for so long, all threads are stuck in services, and another is started. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A turn that has waited this much beyond its beat shows that the threads are behind. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final int limit;
  private final LongSupplier beatNanos;
  private final Thread beater =
      Thread.ofPlatform().name("replica-beat").daemon().unstarted(this::beat);
  private final Deque<Shared> ready = new ArrayDeque<>();
  private final TreeSet<Shared> sleeping = new TreeSet<>();

  /** The last to have worked comes first, since its caches are warm. */
  private final Deque<Worker> idle = new ArrayDeque<>();

  private int slots;
  private int workers;
  private int started;
  private volatile boolean isInUse;
  private volatile int atWork;
  private volatile @Nullable Shared firstReady;
  private long nextBeatNanos = System.nanoTime();
  private long progressNanos = System.nanoTime();
  private boolean closed;

  /** While the beat is 0, a replica that is woken gets a thread at once. */
  RunQueue(int limit, LongSupplier beatNanos) {
    this.limit = limit;
    this.beatNanos = beatNanos;
  }

  synchronized Slot newSlot() {
    if (slots == 0) {
      beater.start();
    }
    return new Shared(slots++);
  }

  /**
   * Whether it has replicas, no turn is late, and at most so many threads are at work. It takes no
   * lock: a caller with a low priority that lost its core would hold all replicas up.
   */
  boolean keepsUpOn(int threads) {
    Shared first = firstReady;
    return isInUse
        && atWork <= threads
        && (first == null
            || System.nanoTime() - first.readyNanos <= beatNanos.getAsLong() + LATE_NANOS);
  }

  /** The threads end once each replica has had its last turn. */
  @Override
  public synchronized void close() {
    closed = true;
    LockSupport.unpark(beater);
  }

  private final class Shared extends Slot implements Comparable<Shared> {
    private final int number;
    private long dueNanos;
    private volatile long readyNanos;
    private boolean sleeps;
    private boolean wasQuick;

    Shared(int number) {
      this.number = number;
    }

    @Override
    public int compareTo(Shared other) {
      int order = Long.signum(dueNanos - other.dueNanos);
      return order == 0 ? Integer.compare(number, other.number) : order;
    }

    @Override
    void wake() {
      if (!woken) {
        LockSupport.unpark(rouse(this));
      }
    }

    @Override
    void begin() {
      LockSupport.unpark(enter(this));
    }
  }

  /** Returns who is to be woken, as does the next. */
  private synchronized @Nullable Thread enter(Shared slot) {
    started++;
    isInUse = true;
    makeReady(slot);
    return call();
  }

  private synchronized @Nullable Thread rouse(Shared slot) {
    slot.woken = true;
    if (!slot.sleeps) {
      return null;
    }
    sleeping.remove(slot);
    slot.sleeps = false;
    makeReady(slot);
    long beat = beatNanos.getAsLong();
    return beat == 0 ? call() : beatBy(System.nanoTime() + beat);
  }

  private void makeReady(Shared slot) {
    slot.readyNanos = System.nanoTime();
    ready.add(slot);
    firstReady = ready.peek();
  }

  private @Nullable Thread beatBy(long nanos) {
    if (nextBeatNanos - nanos <= 0) {
      return null;
    }
    nextBeatNanos = nanos;
    return beater;
  }

  /** Gets one more thread to work, if there is any. */
  private @Nullable Thread call() {
    Worker worker = idle.poll();
    if (worker != null) {
      atWork = workers - idle.size();
      worker.isCalled = true;
      return worker.thread;
    }
    if (workers < limit) {
      hire();
    }
    return null;
  }

  private void hire() {
    progressNanos = System.nanoTime();
    new Worker("replica-pool-" + workers++).thread.start();
    atWork = workers - idle.size();
  }

  private void beat() {
    var called = new ArrayList<@Nullable Thread>();
    for (long sleep = 0; sleep != Slot.DONE; called.clear()) {
      LockSupport.parkNanos(sleep);
      sleep = beatIfDue(called);
      called.forEach(LockSupport::unpark);
    }
  }

  /** Returns the nanoseconds until the next. */
  private synchronized long beatIfDue(List<@Nullable Thread> called) {
    if (isOver()) {
      while (!idle.isEmpty()) {
        called.add(call());
      }
      return Slot.DONE;
    }
    long now = System.nanoTime();
    if (nextBeatNanos - now > 0) {
      return nextBeatNanos - now;
    }
    while (!sleeping.isEmpty() && sleeping.first().dueNanos - now <= 0) {
      sleeping.first().sleeps = false;
      makeReady(sleeping.removeFirst());
    }
    long beat = beatNanos.getAsLong();
    if (!ready.isEmpty() && idle.isEmpty() && now - progressNanos > STUCK_NANOS) {
      hire();
    }
    int calls = Math.ceilDiv(ready.size(), beat == 0 ? 1 : TURNS_PER_CALL);
    for (int call = 0; call < Math.min(calls, limit); call++) {
      called.add(call());
    }
    // One who has been called for several turns may spend long on the first.
    boolean beatsOn = beat > 0 && !ready.isEmpty();
    long untilDue = sleeping.isEmpty() ? IDLE_NANOS : sleeping.first().dueNanos - now;
    long sleep = beatsOn ? beat : Math.max(beat, Math.min(untilDue, IDLE_NANOS));
    nextBeatNanos = now + sleep;
    return sleep;
  }

  private boolean isOver() {
    return closed && started == 0;
  }

  private final class Worker {
    final Thread thread;
    volatile boolean isCalled = true;
    private boolean isDismissed;
    private @Nullable Shared slot;

    Worker(String name) {
      thread = Fuel.thread(name, this::run);
    }

    private void run() {
      while (!isDismissed) {
        for (slot = next(); slot != null; ) {
          if (slot.wasQuick && beatNanos.getAsLong() > 0) {
            Cork.around(this::takeQuickTurns);
          } else {
            takeTurn(slot);
          }
        }
        while (!isCalled) {
          LockSupport.park();
        }
      }
    }

    /** What they send shares packets and a sync. */
    private void takeQuickTurns() {
      long start = System.nanoTime();
      while (slot != null && slot.wasQuick && System.nanoTime() - start < QUICK_NANOS) {
        takeTurn(slot);
      }
    }

    private void takeTurn(Shared taken) {
      long start = System.nanoTime();
      long sleep = taken.takeTurn();
      slot = after(taken, sleep, start);
    }

    /** Files a slot that has had its turn, and takes the next. */
    private @Nullable Shared after(Shared slot, long sleep, long startNanos) {
      synchronized (RunQueue.this) {
        progressNanos = System.nanoTime();
        slot.wasQuick = progressNanos - startNanos < QUICK_NANOS;
        if (sleep == Slot.DONE) {
          started--;
        } else if (sleep <= 0 || slot.woken) {
          makeReady(slot);
        } else {
          slot.dueNanos = progressNanos + sleep;
          slot.sleeps = true;
          sleeping.add(slot);
          LockSupport.unpark(beatBy(progressNanos + Math.max(sleep, beatNanos.getAsLong())));
        }
        return next();
      }
    }

    /** With none, it is idle from now on. */
    private @Nullable Shared next() {
      synchronized (RunQueue.this) {
        isDismissed = isOver();
        workers -= isDismissed ? 1 : 0;
        if (ready.isEmpty() && !isDismissed) {
          isCalled = false;
          idle.push(this);
        }
        Shared next = ready.poll();
        firstReady = ready.peek();
        atWork = workers - idle.size();
        return next;
      }
    }
  }
}
