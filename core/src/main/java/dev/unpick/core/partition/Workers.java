package dev.unpick.core.partition;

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

  /** How many jobs the machine may have under way just now. At least one. */
  int width();

  /**
   * Has a job run on any thread, now or later. After it has, the host calls {@code Machine.work}.
   * The job throws nothing, and changes nothing that the machine's thread reads.
   */
  void start(Runnable job);

  /** The same, for a job that other work waits for. */
  default void startUrgent(Runnable job) {
    start(job);
  }
}
