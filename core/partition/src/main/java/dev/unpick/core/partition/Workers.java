package dev.unpick.core.partition;

import dev.unpick.model.Quota;

/** Where a machine has the heavy part of a repair done, away from the thread that serves writes. */
public interface Workers {
  /** Runs each job at once, on the machine's own thread. */
  Workers INLINE =
      new Workers() {
        @Override
        public int width() {
          return 1;
        }

        @Override
        public void start(Runnable job) {
          job.run();
        }
      };

  /**
   * How many bytes the machine may keep in memory just now, for repairs and for calls that wait.
   * The rest stays in its store.
   */
  default long memory() {
    return 128 << 20;
  }

  /** How many jobs the machine may have under way just now. At least one. */
  int width();

  /** How many bytes a job may hold before it needs {@linkplain #awaitRoom room}. For any thread. */
  default long jobBytes() {
    return Quota.PAGE_BYTES;
  }

  /**
   * Has a job run on any thread, now or later. After it has, the host calls {@code Machine.work}.
   * The job throws nothing, and changes nothing that the machine's thread reads.
   */
  void start(Runnable job);

  /** The same, for a job that other work waits for. */
  default void startUrgent(Runnable job) {
    start(job);
  }

  /** The same, for a key that its partition waits for. That key's jobs run one after another. */
  default void startFirst(Runnable job) {
    start(job);
  }

  /** Says, on the machine's thread, how many actions a job has visited. */
  default void visited(int visits) {}

  /**
   * Waits, on a job's thread, until the host has room for one more job that holds many bytes. A job
   * asks at most once.
   */
  default Room awaitRoom() {
    return Room.NONE;
  }

  /**
   * What a large job takes of its host's memory. The host may take it back from one that stalls.
   */
  interface Room {
    Room NONE = new Room() {};

    /** The job has run, and holds at most this much. */
    default void shrinkTo(long bytes) {}

    /** What the job made has been committed. */
    default void release() {}
  }
}
