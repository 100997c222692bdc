package dev.unpick.core.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lets a leader's tables load what a job has {@link Prefetched}, where that is still right. */
public final class Prefetches {
  private static final int MOST_STRIPES = 1 << 18;
  private static final int MEMORY_PER_STRIPE = 512;

  private final Staging staging;

  /** By a key's hash, a batch after which no such key has been put. Empty until it is needed. */
  private long[] putIn = {};

  private @Nullable Prefetched current;

  Prefetches(Staging staging) {
    this.staging = staging;
  }

  /**
   * Call it before a job starts.
   *
   * @param memory the leader's, of which it takes a small part until {@link #end}
   */
  public Prefetched begin(long memory) {
    if (putIn.length == 0) {
      putIn = new long[Math.clamp(memory / MEMORY_PER_STRIPE, 1, MOST_STRIPES)];
      Arrays.fill(putIn, staging.openBatch());
    }
    return new Prefetched(staging.committedBatch());
  }

  public void end() {
    putIn = new long[0];
  }

  public void using(Prefetched values, Runnable merge) {
    current = values;
    try {
      merge.run();
    } finally {
      current = null;
    }
  }

  void put(int space, byte[] key) {
    if (putIn.length > 0 && Prefetched.covers(space)) {
      putIn[Prefetched.hashOf(space, key) % putIn.length] = staging.openBatch();
    }
  }

  /** The committed value of a key. */
  byte @Nullable [] load(int space, byte[] key) {
    if (current != null && putIn.length > 0 && Prefetched.covers(space)) {
      var known = Prefetched.Key.of(space, key);
      if (putIn[known.hash() % putIn.length] <= current.since && current.has(known)) {
        return current.get(known);
      }
    }
    return staging.store().get(space, key);
  }
}
