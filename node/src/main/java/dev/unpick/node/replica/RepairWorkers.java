package dev.unpick.node.replica;

import dev.unpick.core.partition.Workers;
import dev.unpick.model.HeapShare;
import dev.unpick.model.Quota;
import dev.unpick.node.services.Fuel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads on which all of a node's replicas run their repairs' jobs, first come first served.
 * Jobs wait as long as it takes to keep within the {@link RepairBudget}. Urgent ones are only
 * charged to it.
 */
final class RepairWorkers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RepairWorkers.class);

  private static final int LEAST_THREADS = 3;
  private static final int SHARED_CORES_MULTIPLE = 4;

  /** The leaders that have jobs divide so many among them, but each may have one. */
  private static final int JOBS_PER_THREAD = 6;

  /** What a job that needs no room of its own may hold, with what it was given. */
  private static final long BYTES_PER_JOB = 2 * Quota.PAGE_BYTES;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Nobody waits for a job as for a replica's thread, so a slow one is given longer. */
  private static final int PATIENCE_LOOKS = 10;

  private static final ThreadLocal<Boolean> IS_WORKER = ThreadLocal.withInitial(() -> false);

  private record Job(int group, HeapRoom.Share owner, Runnable work) {}

  /** One thread. Another takes its place while it is stuck. */
  private final class Worker {
    final Thread thread = Fuel.thread("repair-" + workers.size(), this::run);
    final StallDetector stall = new StallDetector(() -> thread, PATIENCE_LOOKS);
    final Condition added = lock.newCondition();
    volatile int group;
    volatile HeapRoom.@Nullable Share owner;
    volatile boolean replaced;

    private void run() {
      IS_WORKER.set(true);
      if (!sharesCores) {
        LowPriority.enter();
      }
      try {
        for (Job job; !replaced && (job = take(added)) != null; ) {
          group = job.group;
          owner = job.owner;
          long before = THREADS.getCurrentThreadCpuTime();
          long began = System.nanoTime();
          job.work.run();
          long cpuNanos = THREADS.getCurrentThreadCpuTime() - before;
          long now = System.nanoTime();
          budget.ran(cpuNanos, now - began);
          budget.spent(replaced ? 0 : cpuNanos, now);
        }
      } catch (InterruptedException _) {
        // Nothing interrupts it but the end of the process.
      } finally {
        workers.remove(this);
      }
    }
  }

  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final RepairBudget budget;
  private final HeapRoom room;

  private final long memory = HeapShare.LEADERS.of(Runtime.getRuntime().maxMemory());

  private final ReentrantLock lock = new ReentrantLock();

  /** Of the waiting threads, the latest first, since its core is the likeliest to be warm. */
  private final Deque<Condition> idle = new ArrayDeque<>();

  private final Queue<Job> urgent = new ArrayDeque<>();
  private final Queue<Job> ordinary = new ArrayDeque<>();

  /** The jobs of hot keys that have been let past the queue, and have not ended. */
  private final AtomicInteger favoured = new AtomicInteger();

  /** How many machines have a job that waits or runs. */
  private final AtomicInteger busyLeaders = new AtomicInteger();

  private final int size;
  private final boolean sharesCores;
  private boolean started;
  private boolean closed;

  /**
   * Replicas, collections and compactions need about as many cores again as the jobs do. A budget
   * cannot see which cores other nodes leave idle, so where they share them, jobs get a larger one.
   * There they keep the usual priority too: among a hundred threads that wait for cores, a low one
   * starves a job, and with it every thread that waits for that job to reach a safepoint.
   */
  RepairWorkers(int cores, boolean sharesCores, HeapRoom room) {
    this.room = room;
    this.sharesCores = sharesCores;
    size = Math.max(LEAST_THREADS, cores / 2);
    budget =
        new RepairBudget(
            size, sharesCores ? SHARED_CORES_MULTIPLE * cores : cores, System.nanoTime());
  }

  RepairBudget budget() {
    return budget;
  }

  long memoryPerLeader() {
    return memory / Math.max(1, room.owners());
  }

  HeapRoom.Share newShare() {
    return room.new Share();
  }

  /** For one machine. The callback follows each of its jobs, on the job's thread. */
  Workers forMachine(int group, HeapRoom.Share share, MemoryPool.Loan loan, Runnable finished) {
    return new Workers() {
      // Its jobs that wait or run.
      private final AtomicInteger jobs = new AtomicInteger();

      // A job has its keys to itself while it waits, so many leaders must not make a long queue.
      @Override
      public int width() {
        return Math.clamp(JOBS_PER_THREAD * size / Math.max(1, busyLeaders.get()), 1, mostWidth());
      }

      // More than can run, so that no thread waits for a merge, if there is memory for them.
      private int mostWidth() {
        return Math.clamp(memory() / BYTES_PER_JOB, 2, size + 2);
      }

      // A node runs one job with room at a time, so ordinary ones must seldom need it.
      @Override
      public long jobBytes() {
        return Math.max(BYTES_PER_JOB, memory() / mostWidth()) / 2;
      }

      @Override
      public long memory() {
        return memoryPerLeader() + loan.bytes();
      }

      @Override
      public void start(Runnable job) {
        enter(ordinary, job);
      }

      @Override
      public void startUrgent(Runnable job) {
        enter(urgent, job);
      }

      private void enter(Queue<Job> queue, Runnable job) {
        loan.use(1);
        busyLeaders.addAndGet(jobs.getAndIncrement() == 0 ? 1 : 0);
        add(
            queue,
            new Job(
                group,
                share,
                () -> {
                  job.run();
                  busyLeaders.addAndGet(jobs.decrementAndGet() == 0 ? -1 : 0);
                  finished.run();
                }));
      }

      @Override
      public void startFirst(Runnable job) {
        // Such jobs may never run out, so they leave half the budget to the others.
        if (2 * favoured.incrementAndGet() <= budget.cores()) {
          startUrgent(
              () -> {
                job.run();
                favoured.decrementAndGet();
              });
        } else {
          favoured.decrementAndGet();
          start(job);
        }
      }

      @Override
      public Room awaitRoom() {
        return share.await();
      }
    };
  }

  /** Once a second, from one thread. Returns what the jobs are stuck in. */
  List<StallDetector.Culprit> look() {
    var stuck = new ArrayList<StallDetector.Culprit>();
    for (Worker worker : workers) {
      worker.stall.look(0);
      StallDetector.Culprit culprit = worker.stall.culprit();
      if (culprit != null) {
        stuck.add(culprit);
        if (!worker.replaced) {
          worker.replaced = true;
          LOG.error("group-{}: {}. Restart this node", worker.group, worker.stall.problem());
          startWorker();
        }
      }
    }
    return stuck;
  }

  static boolean isOnWorker() {
    return IS_WORKER.get();
  }

  /** Null unless a job of the group's present leader is stuck. Its next leader starts afresh. */
  @Nullable String problemOf(int group) {
    for (Worker worker : workers) {
      HeapRoom.Share owner = worker.owner;
      if (worker.group == group
          && worker.stall.culprit() != null
          && owner != null
          && !owner.isAbandoned()) {
        return worker.stall.problem();
      }
    }
    return null;
  }

  private void startWorker() {
    var worker = new Worker();
    workers.add(worker);
    worker.thread.start();
  }

  private void add(Queue<Job> queue, Job job) {
    lock.lock();
    try {
      // Most nodes never repair anything.
      for (int number = 0; !started && number < size; number++) {
        startWorker();
      }
      started = true;
      queue.add(job);
      if (!idle.isEmpty()) {
        idle.pop().signal();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Null once it is closed. */
  private @Nullable Job take(Condition added) throws InterruptedException {
    lock.lock();
    try {
      while (!closed) {
        if (!urgent.isEmpty()) {
          return urgent.remove();
        }
        if (ordinary.isEmpty()) {
          idle.push(added);
          added.await();
          idle.remove(added);
          continue;
        }
        long now = System.nanoTime();
        long wait = budget.startAt(now) - now;
        if (wait <= 0) {
          return ordinary.remove();
        }
        idle.push(added);
        var _ = added.awaitNanos(wait);
        idle.remove(added);
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  /** An interrupt would close the files that a job is reading, so a job is let finish. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      idle.forEach(Condition::signal);
    } finally {
      lock.unlock();
    }
  }
}
