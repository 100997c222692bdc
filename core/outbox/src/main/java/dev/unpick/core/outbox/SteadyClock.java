package dev.unpick.core.outbox;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;

/**
 * The time in which the outbox stores its waits and ages. It runs with the leader's wall clock, but
 * never goes back: under a clock that is behind the last one, it carries on from its last reading.
 * Otherwise a leader whose clock was a day fast would leave retries that are a day late, and keys
 * that seem a day younger than they are.
 */
final class SteadyClock {
  /** What a repeat leaves of a key's lifetime, so a smaller step back does no harm. */
  private static final long HARMLESS_MICROS = Attempt.MAX_DURATION_MICROS;

  private final Register<Long> last;
  private final Register<Long> ahead;

  /** The last reading before the clock was found well behind. Any time may have passed then. */
  private final Register<Long> lostTrackAt;

  /** The last reading before all machines were off, when their clocks may have stood still. */
  private final Register<Long> rebootedAt;

  /** The last reading of earlier leaders, whose clocks may differ from this one's. */
  private final long inherited;

  SteadyClock(Staging staging) {
    last = staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.LAST_TIME, Codec.NUMBER, 0L);
    ahead = staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.CLOCK_AHEAD, Codec.NUMBER, 0L);
    lostTrackAt =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.LOST_TRACK_AT, Codec.NUMBER, 0L);
    rebootedAt =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.REBOOTED_AT, Codec.NUMBER, 0L);
    inherited = last.get();
  }

  /** Whatever is stored with a reading commits with it, so no stored time is in the future. */
  long read(long wallMicros) {
    long now = wallMicros + ahead.get();
    if (now < last.get()) {
      if (last.get() - now > HARMLESS_MICROS) {
        lostTrackAt.setLazily(last.get());
      }
      ahead.setLazily(last.get() - wallMicros);
    } else {
      last.setLazily(now);
    }
    return last.get();
  }

  /** The last reading. */
  long last() {
    return last.get();
  }

  void rebooted() {
    rebootedAt.setLazily(inherited);
  }

  boolean hasRebootedSince(long steadyMicros) {
    return steadyMicros <= rebootedAt.get();
  }

  /** The latest that it can really be now, by the clock that took an earlier reading. */
  long latestByClockOf(long steadyMicros, long now) {
    if (steadyMicros <= lostTrackAt.get()) {
      return Long.MAX_VALUE;
    }
    return steadyMicros <= inherited ? now + Clock.LONGEST_LEAD_MICROS : now;
  }

  long toWall(long steadyMicros) {
    return steadyMicros - ahead.get();
  }
}
