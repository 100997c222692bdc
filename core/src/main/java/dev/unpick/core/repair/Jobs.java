package dev.unpick.core.repair;

import dev.unpick.core.partition.Workers;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's jobs on the workers. Each runs on any thread, and is then merged on the partition's.
 */
final class Jobs {
  private final Store store;
  private final Workers workers;
  private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();

  private int underway;

  /** A piece of work that changes nothing but itself until it is merged. */
  interface Job {
    void run(StoreReader store);

    void merge(long now);

    /**
     * Whether other work waits for it: live writes, or the next job of its kind. It then goes
     * first.
     */
    default boolean isUrgent() {
      return false;
    }
  }

  private record Finished(Job job, @Nullable Throwable failure) {}

  Jobs(Store store, Workers workers) {
    this.store = store;
    this.workers = workers;
  }

  boolean hasRoom() {
    return underway < workers.width();
  }

  void start(Job job) {
    underway++;
    if (job.isUrgent()) {
      workers.startUrgent(() -> finished.add(attempt(job)));
    } else {
      workers.start(() -> finished.add(attempt(job)));
    }
  }

  private Finished attempt(Job job) {
    try {
      store.read(job::run);
      return new Finished(job, null);
    } catch (RuntimeException | Error e) {
      return new Finished(job, e);
    }
  }

  boolean hasFinished() {
    return !finished.isEmpty();
  }

  /** A job that failed may have left its keys' drafts half changed, so it spoils the machine. */
  void mergeOne(long now) {
    Finished next = finished.remove();
    underway--;
    switch (next.failure) {
      case null -> next.job.merge(now);
      case Error error -> throw error;
      default -> throw (RuntimeException) next.failure;
    }
  }
}
