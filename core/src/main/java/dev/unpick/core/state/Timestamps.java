package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import java.util.concurrent.TimeUnit;

/**
 * The times of a partition's actions. Each is later than the last, also within a batch and under a
 * new leader, so that a range of time can start or end between any two. None is above its action's
 * clock value.
 */
public final class Timestamps {
  /**
   * Linked nodes differ by less. A longer step back is a wrong clock being set, and is followed.
   */
  public static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  private final Register<Long> last;

  /** The latest time from which the times have ever stepped back. */
  private final Register<Long> setBackFrom;

  public Timestamps(Staging staging) {
    last = staging.register(Spaces.META, 'T', Codec.NUMBER, 0L);
    setBackFrom = staging.register(Spaces.META, '<', Codec.NUMBER, 0L);
  }

  /** Just after the time of the last action, unless a wrong clock gave it that. */
  private long afterLast(long now) {
    return last.get() - now > MAX_SKEW_MICROS ? now : last.get() + 1;
  }

  public long next(long now) {
    long time = Math.max(now, afterLast(now));
    if (time < last.get() && last.get() > setBackFrom.get()) {
      setBackFrom.set(last.get());
    }
    last.setLazily(time);
    return time;
  }

  /** Whether every live action after one with this time has a later time. */
  public boolean onlyRisesFrom(long time) {
    return time > setBackFrom.get();
  }
}
