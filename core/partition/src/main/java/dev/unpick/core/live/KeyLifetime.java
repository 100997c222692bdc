package dev.unpick.core.live;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Limits;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which part of history still holds live idempotency keys. Keys age by the time for which leaders
 * have run, and never by the date: a clock is steady within a term, but may be anything at its
 * start. Time that is lost with a leader only makes keys last longer. The store is told, so that it
 * can close the slices of history whose keys have ended.
 */
final class KeyLifetime {
  private static final long LIFETIME_MICROS = Limits.IDEMPOTENCY_LIFETIME.toNanos() / 1000;
  private static final long PERIOD_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** History is kept in about this many. Each has a day or more, so that keys are in only two. */
  private static final int SLICES = 30;

  /** The requests above a clock value, which came within ten minutes from an uptime on. */
  private record Period(long afterClock, long uptimeMicros) {}

  private static final Codec<List<Period>> CODEC =
      new Codec<>(
          (out, list) -> out.list(list, (o, p) -> o.number(p.afterClock).number(p.uptimeMicros)),
          in -> in.list(i -> new Period(i.number(), i.number())));

  private final Staging staging;
  private final Clock clock;
  private final long sliceMicros;

  /** Oldest first, and never empty. */
  private final Register<List<Period>> periods;

  private long uptimeMicros;
  private long lastReading = Long.MAX_VALUE;
  private boolean mayBeUnsaved;

  KeyLifetime(Staging staging, Clock clock, Duration retention) {
    this.staging = staging;
    this.clock = clock;
    sliceMicros = TimeUnit.DAYS.toMicros(Math.max(1, Math.ceilDiv(retention.toDays(), SLICES)));
    periods =
        staging.register(Spaces.META, Tables.Meta.KEY_LIFETIMES, CODEC, List.of(new Period(0, 0)));
    uptimeMicros = periods.get().getLast().uptimeMicros;
    tellStore();
  }

  /** It causes no batch, so an idle group sleeps on. */
  void tick(long now) {
    uptimeMicros += Math.max(0, now - lastReading);
    lastReading = now;
    if (uptimeMicros - periods.get().getLast().uptimeMicros >= PERIOD_MICROS) {
      var live = new ArrayList<>(periods.get());
      live.removeIf(period -> uptimeMicros - period.uptimeMicros > LIFETIME_MICROS + PERIOD_MICROS);
      live.add(new Period(clock.read(), uptimeMicros));
      periods.setLazily(live);
      mayBeUnsaved = true;
      tellStore();
    }
  }

  /** The clock value above which keys are live. Call it just before a keyed request runs. */
  long liveAfter(long now) {
    tick(now);
    if (mayBeUnsaved) {
      // A repeat writes nothing else, and the next leader would lose the time that has passed.
      periods.set(periods.get());
      mayBeUnsaved = false;
    }
    return periods.get().getFirst().afterClock;
  }

  private void tellStore() {
    staging.sliceLazily(new Slicing(sliceMicros, periods.get().getFirst().afterClock));
  }
}
