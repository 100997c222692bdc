package dev.unpick.core.repair;

import dev.unpick.core.partition.Workers;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.state.Staging;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's jobs on the workers. Each runs on any thread, and is then merged on the partition's.
 */
final class Jobs {
  private final Staging staging;
  private final Workers workers;
  private final Queue<Attempt> finished = new ConcurrentLinkedQueue<>();
  private final Queue<Merged> uncommitted = new ArrayDeque<>();
  private int underway;

  /** A piece of work that changes nothing but itself until it is merged. */
  interface Job {
    void run(JobStore store);

    void merge(long now);

    /**
     * Whether other work waits for it: live writes, or the next job of its kind. It then goes
     * first.
     */
    default boolean isUrgent() {
      return false;
    }
  }

  private static final class Attempt {
    final Job job;
    @Nullable Throwable failure;
    Workers.@Nullable Room room;

    Attempt(Job job) {
      this.job = job;
    }
  }

  private record Merged(Workers.Room room, long batch) {}

  Jobs(Staging staging, Workers workers) {
    this.staging = staging;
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

  private Attempt attempt(Job job) {
    var attempt = new Attempt(job);
    try {
      staging.store().read(reader -> run(attempt, reader));
    } catch (RuntimeException | Error e) {
      attempt.failure = e;
    }
    return attempt;
  }

  private void run(Attempt attempt, StoreReader reader) {
    var store = new JobStore(reader, workers);
    try {
      attempt.job.run(store);
    } finally {
      attempt.room = store.finish();
    }
  }

  /** Gives back the room of the large jobs whose work has been committed. */
  void releaseCommitted() {
    while (!uncommitted.isEmpty() && uncommitted.element().batch <= staging.committedBatch()) {
      uncommitted.remove().room.release();
    }
  }

  /** The epoch has closed. The room of a job that is still under way is left to the host. */
  void close() {
    uncommitted.forEach(merged -> merged.room.release());
  }

  boolean hasFinished() {
    return !finished.isEmpty();
  }

  /** A job that failed may have left its keys' drafts half changed, so it spoils the machine. */
  void mergeOne(long now) {
    Attempt next = finished.remove();
    underway--;
    switch (next.failure) {
      case null -> next.job.merge(now);
      case Error error -> throw error;
      default -> throw (RuntimeException) next.failure;
    }
    if (next.room != null) {
      // A batch with no lasting change may never be sealed.
      uncommitted.add(new Merged(next.room, staging.hasChanges() ? staging.openBatch() : 0));
    }
  }
}
