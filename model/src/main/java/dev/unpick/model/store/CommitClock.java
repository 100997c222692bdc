package dev.unpick.model.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One node's hybrid logical clock for {@link CommitTime}s, in microseconds. Whatever the node sends
 * carries its {@link #latest} value, and the receiver observes that first. It is kept apart from
 * positions, so that a wrong wall clock does not spread into those. Thread-safe.
 */
public final class CommitClock {
  private final AtomicLong latest = new AtomicLong();

  /** Above all that was issued or observed here, and not below the wall time. */
  public long next(long now) {
    return latest.accumulateAndGet(now, (last, wall) -> Math.max(last + 1, wall));
  }

  public void observe(long time) {
    if (time > latest.get()) {
      latest.accumulateAndGet(time, Math::max);
    }
  }

  public long latest() {
    return latest.get();
  }
}
