package dev.unpick.core.coordinator;

import java.util.EnumSet;
import java.util.Set;

/** Where a repair is in its life. {@link #successors} is the one table of legal moves. */
enum Phase {
  /** It is drafted, or waits to be, and nobody has approved it. */
  PLAN,
  /** It is approved, and waits for its turn to publish. */
  QUEUED,
  /** It has its turn, but may not publish yet. So it can still be dropped. */
  STARTING,
  /** Some of its values may be published. It can only go on to its end. */
  PUBLISHING,
  /** Its values are all published, and its outside effects wait for an approval. */
  WITHHELD,
  DONE,
  DISCARDED,
  /** It was stopped, and publishes the rest of its values. Its outside effects wait. */
  STOPPING,
  /** It was stopped, and its outside effects wait until another repair has taken it back. */
  TAKING_BACK,
  STOPPED;

  /**
   * A queued repair is a plan again if its approval lapses. A plan or a discarded repair becomes
   * done, or a done repair withheld, only when a partition shows that this happened in a history
   * which the coordinator has lost. An overtaker that has ended without some partitions is also
   * withheld if it is stopped.
   */
  Set<Phase> successors() {
    return switch (this) {
      case PLAN -> EnumSet.of(QUEUED, DISCARDED, DONE);
      case QUEUED -> EnumSet.of(STARTING, PLAN, DISCARDED);
      case STARTING -> EnumSet.of(PUBLISHING, QUEUED, DISCARDED);
      case PUBLISHING -> EnumSet.of(DONE, WITHHELD, STOPPING);
      case WITHHELD -> EnumSet.of(DONE, TAKING_BACK);
      case DONE -> EnumSet.of(WITHHELD);
      case STOPPING -> EnumSet.of(TAKING_BACK);
      case TAKING_BACK -> EnumSet.of(STOPPED);
      case DISCARDED -> EnumSet.of(DONE);
      case STOPPED -> EnumSet.noneOf(Phase.class);
    };
  }

  /** Whether it has its turn to publish. */
  boolean isApplying() {
    return this == STARTING || this == PUBLISHING || this == STOPPING;
  }

  /** Whether it is approved, and has values left to publish. */
  boolean isApproved() {
    return this == QUEUED || isApplying();
  }

  boolean isOpen() {
    return this == PLAN || isApproved();
  }

  /** Whether all its values were published, whatever became of it afterwards. */
  boolean isPublished() {
    return !isOpen() && this != DISCARDED;
  }

  boolean mayHavePublished() {
    return this == PUBLISHING || this == STOPPING || isPublished();
  }

  boolean isStopped() {
    return this == STOPPING || this == TAKING_BACK || this == STOPPED;
  }
}
