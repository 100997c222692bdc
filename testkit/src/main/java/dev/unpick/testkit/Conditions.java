package dev.unpick.testkit;

import dev.unpick.core.partition.Workers;

/** How long things take in a {@link MemoryCluster}, in microseconds. Each is asked anew. */
public interface Conditions {
  /** A fast network that loses nothing. */
  Conditions CALM = new Conditions() {};

  /** The delay of each copy of a message that arrives: none loses it, and two duplicate it. */
  default long[] messageDelays(int from, int to) {
    return new long[] {200};
  }

  /** From a proposal to its commit. Commits stay in order, whatever this says. */
  default long commitDelay(int group) {
    return 1000;
  }

  /** From an input, or from one slice of repair, to the leader's next slice and drain. */
  default long turnDelay(int group) {
    return 100;
  }

  /** From the start of a repair's job until a worker runs it. Jobs may overtake each other. */
  default long jobDelay(int group) {
    return 50;
  }

  /** How much longer one that is not urgent waits, behind others. */
  default long backlogDelay(int group) {
    return 0;
  }

  /** How many jobs a leader may have under way. */
  default int workers(int group) {
    return 2;
  }

  /** How many bytes a leader may keep in memory for repairs, and for calls that wait. */
  default long memory(int group) {
    return Workers.INLINE.memory();
  }

  /** Hears how many actions a repair's job has visited. */
  default void visited(int group, int visits) {}

  default long tickDelay(int group) {
    return 10_000;
  }

  /** Each way between a partition and the receiver of an outside effect. */
  default long receiverDelay(int group) {
    return 1000;
  }
}
