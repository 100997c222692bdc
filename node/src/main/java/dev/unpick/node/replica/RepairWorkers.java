package dev.unpick.node.replica;

import dev.unpick.core.partition.Workers;
import dev.unpick.node.services.Fuel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The threads on which all of a node's replicas run their repairs' jobs, first come first served.
 * They rest as much as it takes to keep within the {@link RepairBudget}.
 */
final class RepairWorkers implements AutoCloseable {
  private final RepairBudget budget;
  private final BlockingQueue<Runnable> jobs = new LinkedBlockingQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private final int size;
  private volatile boolean closed;

  RepairWorkers(int size) {
    this.size = size;
    budget = new RepairBudget(size, System.nanoTime());
  }

  RepairBudget budget() {
    return budget;
  }

  /** For one machine. The callback follows each of its jobs, on the job's thread. */
  Workers forMachine(Runnable finished) {
    return new Workers() {
      // One more than can run, so that no thread waits for a merge.
      @Override
      public int width() {
        return (int) Math.ceil(budget.cores()) + 1;
      }

      @Override
      public void start(Runnable job) {
        startThreads();
        jobs.add(
            () -> {
              job.run();
              finished.run();
            });
      }
    };
  }

  /** Most nodes never repair anything. */
  private synchronized void startThreads() {
    while (threads.size() < size && !closed) {
      threads.add(Fuel.thread("repair-" + threads.size(), this::run));
      threads.getLast().start();
    }
  }

  private void run() {
    try {
      while (!closed) {
        Runnable job = jobs.take();
        long start = budget.startAt(System.nanoTime());
        TimeUnit.NANOSECONDS.sleep(start - System.nanoTime());
        start = System.nanoTime();
        job.run();
        budget.spent(System.nanoTime() - start);
      }
    } catch (InterruptedException _) {
      // Nothing interrupts it but the end of the process.
    }
  }

  /** An interrupt would close the files that a job is reading, so a job is let finish. */
  @Override
  public synchronized void close() {
    closed = true;
    threads.forEach(_ -> jobs.add(() -> {}));
  }
}
