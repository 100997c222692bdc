package dev.unpick.core.recovery;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Links;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a caller from expiring until a day after its call has arrived. A callee that loses the call
 * can fetch it only from the caller's record, and a call may wait for longer than history is kept.
 */
final class LateCalls {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int HOURS_KEPT = 24;

  /** How often the links are looked at. */
  private static final long STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final Codec<Map<Long, Long>> CODEC =
      new Codec<>(
          (out, all) -> out.map(all, Encoder::number, Encoder::number),
          in -> in.map(Decoder::number, Decoder::number));

  private final Links<Delivery> calls;

  /** By hour, the clock value of the oldest caller whose call had then waited for over an hour. */
  private final Register<Map<Long, Long>> oldestCallers;

  private long lookedAt;

  LateCalls(Staging staging, Links<Delivery> calls) {
    this.calls = calls;
    oldestCallers = staging.register(Spaces.PACKETS, Tables.Packets.LATE_CALLS, CODEC, Map.of());
  }

  /** A position before the oldest caller that it keeps, or {@link Position#END}. */
  Position pin(long horizon, long now) {
    if (Math.abs(now - lookedAt) >= STEP_MICROS) {
      lookedAt = now;
      look(now);
    }
    return oldestCallers.get().values().stream()
        .filter(clock -> clock > horizon)
        .min(Long::compare)
        .map(clock -> Position.before(clock - 1))
        .orElse(Position.END);
  }

  private void look(long now) {
    long hour = now / HOUR_MICROS;
    var kept = new TreeMap<>(oldestCallers.get());
    kept.keySet().removeIf(it -> Math.abs(hour - it) > HOURS_KEPT);
    for (int callee : calls.owed()) {
      Delivery first = calls.backlogTo(callee) == 0 ? null : calls.firstUnacknowledged(callee);
      if (first != null && first.cause().clock() < now - HOUR_MICROS) {
        kept.merge(hour, first.cause().clock(), Math::min);
      }
    }
    if (!kept.equals(oldestCallers.get())) {
      oldestCallers.set(kept);
    }
  }
}
