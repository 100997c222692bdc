package dev.unpick.core.repair;

import dev.unpick.core.partition.Workers;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.state.Prefetched;
import dev.unpick.core.state.Staging;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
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

  /** Oldest first. */
  private final SequencedSet<Attempt> underway = new LinkedHashSet<>();

  /** A piece of work that changes nothing but itself until it is merged. */
  interface Job {
    void run(JobStore store);

    /**
     * Comes just before the merge, in the same turn. Returns whether it has freed a key, for which
     * the next job may start meanwhile.
     */
    default boolean handBack() {
      return false;
    }

    void merge(long now);

    /** Whether the last merge has left some of it for another turn. */
    default boolean hasMoreToMerge() {
      return false;
    }

    /**
     * Whether other work waits for it: live writes, or the next job of its kind. It then goes
     * first.
     */
    default boolean isUrgent() {
      return false;
    }

    /** See {@link Workers#startFirst}. */
    default boolean isFirst() {
      return false;
    }
  }

  private static final class Attempt {
    final Job job;
    final Prefetched prefetched;
    @Nullable Throwable failure;
    Workers.@Nullable Room room;

    Attempt(Job job, Prefetched prefetched) {
      this.prefetched = prefetched;
      this.job = job;
    }
  }

  private record Merged(Workers.Room room, long batch) {}

  Jobs(Staging staging, Workers workers) {
    this.staging = staging;
    this.workers = workers;
  }

  boolean isIdle() {
    return underway.isEmpty();
  }

  boolean hasRoom() {
    return underway.size() < workers.width();
  }

  /** One place more is kept for a job that live work waits for. */
  boolean hasRoomForAwaited() {
    return underway.size() <= workers.width();
  }

  /** The last batch that every job which is yet to be merged is sure to have found in the store. */
  long seenByAll() {
    return underway.isEmpty() ? staging.committedBatch() : underway.getFirst().prefetched.since;
  }

  void start(Job job) {
    start(job, job.isUrgent());
  }

  void start(Job job, boolean urgent) {
    var attempt = new Attempt(job, staging.prefetches().begin(workers.memory()));
    underway.add(attempt);
    Runnable run = () -> finished.add(make(attempt));
    if (urgent) {
      workers.startUrgent(run);
    } else if (job.isFirst()) {
      workers.startFirst(run);
    } else {
      workers.start(run);
    }
  }

  private Attempt make(Attempt attempt) {
    try {
      staging.store().read(reader -> run(attempt, reader));
    } catch (RuntimeException | Error e) {
      attempt.failure = e;
    }
    return attempt;
  }

  private void run(Attempt attempt, StoreReader reader) {
    var store = new JobStore(reader, workers, attempt.prefetched);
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
    staging.prefetches().end();
    uncommitted.forEach(merged -> merged.room.release());
  }

  boolean hasFinished() {
    return !finished.isEmpty();
  }

  /**
   * A job that failed may have left its keys' drafts half changed, so it spoils the machine.
   *
   * @param goOn see {@link Job#handBack}
   */
  void mergeOne(long now, Runnable goOn) {
    Attempt next = finished.element();
    if (next.failure == null && workers.width() > 1 && next.job.handBack()) {
      goOn.run();
    }
    switch (next.failure) {
      case null -> staging.prefetches().using(next.prefetched, () -> next.job.merge(now));
      case Error error -> throw error;
      default -> throw (RuntimeException) next.failure;
    }
    if (next.job.hasMoreToMerge()) {
      return;
    }
    finished.remove();
    underway.remove(next);
    if (next.room != null) {
      // A batch with no lasting change may never be sealed.
      uncommitted.add(new Merged(next.room, staging.hasChanges() ? staging.openBatch() : 0));
    }
  }
}
