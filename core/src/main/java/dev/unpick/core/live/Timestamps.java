package dev.unpick.core.live;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import java.util.concurrent.TimeUnit;

/**
 * The times of a partition's actions. Each is later than the last, also within a batch and under a
 * new leader, so that a range of time can start or end between any two. None is above its action's
 * clock value.
 */
final class Timestamps {
  /**
   * Linked nodes differ by less. A longer step back is a wrong clock being set, and is followed.
   */
  private static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  private final Register<Long> last;

  Timestamps(Staging staging) {
    last = staging.register(Spaces.META, 'T', Codec.NUMBER, 0L);
  }

  long next(long now) {
    long time = last.get() - now > MAX_SKEW_MICROS ? now : Math.max(now, last.get() + 1);
    last.setLazily(time);
    return time;
  }
}
