package dev.unpick.core.live;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Limits;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which part of history still holds live idempotency keys. Keys age by the time for which leaders
 * have run, and never by the date: a clock is steady within a term, but may be anything at its
 * start. Time that is lost with a leader only makes keys last longer.
 */
final class KeyLifetime {
  private static final long LIFETIME_MICROS = Limits.IDEMPOTENCY_LIFETIME.toNanos() / 1000;
  private static final long PERIOD_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** The requests above a clock value, which came within ten minutes from an uptime on. */
  private record Period(long afterClock, long uptimeMicros) {}

  private static final Codec<List<Period>> CODEC =
      new Codec<>(
          (out, list) -> out.list(list, (o, p) -> o.number(p.afterClock).number(p.uptimeMicros)),
          in -> in.list(i -> new Period(i.number(), i.number())));

  private final Clock clock;

  /** Oldest first, and never empty. */
  private final Register<List<Period>> periods;

  private long uptimeMicros;
  private long lastReading = Long.MAX_VALUE;

  KeyLifetime(Staging staging, Clock clock) {
    this.clock = clock;
    periods =
        staging.register(Spaces.META, Tables.Meta.KEY_LIFETIMES, CODEC, List.of(new Period(0, 0)));
    uptimeMicros = periods.get().getLast().uptimeMicros;
  }

  void tick(long now) {
    uptimeMicros += Math.max(0, now - lastReading);
    lastReading = now;
  }

  /** The clock value above which keys are live. Call it just before a keyed request runs. */
  long liveAfter(long now) {
    tick(now);
    if (uptimeMicros - periods.get().getLast().uptimeMicros >= PERIOD_MICROS) {
      var live = new ArrayList<>(periods.get());
      live.removeIf(period -> uptimeMicros - period.uptimeMicros > LIFETIME_MICROS + PERIOD_MICROS);
      live.add(new Period(clock.read(), uptimeMicros));
      periods.set(live);
    }
    return periods.get().getFirst().afterClock;
  }
}
