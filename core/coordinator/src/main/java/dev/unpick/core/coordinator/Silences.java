package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Since when each silent partition has been so. Long silences are stored, or no outage would count
 * as one while the coordinator keeps changing its leader.
 */
final class Silences {
  /** By then a new leader has heard every partition that is well. */
  private static final long LONG_MICROS = 2_000_000;

  private final Map<Integer, Long> since = new HashMap<>();
  private final Register<Map<Integer, Long>> stored;

  Silences(Staging staging) {
    Codec<Map<Integer, Long>> codec =
        new Codec<>(
            (out, all) -> out.map(all, Encoder::count, Encoder::number),
            in -> new TreeMap<>(in.map(Decoder::count, Decoder::number)));
    stored = staging.register(Spaces.CONTROL, Tables.Control.SILENCES, codec, new TreeMap<>());
  }

  /** By partition. It follows later changes. */
  Map<Integer, Long> since() {
    return Collections.unmodifiableMap(since);
  }

  void heard(int partition) {
    since.remove(partition);
    if (stored.get().remove(partition) != null) {
      stored.set(stored.get());
    }
  }

  void silent(int partition, long now) {
    long first = since.computeIfAbsent(partition, _ -> now);
    if (Math.abs(now - first) >= LONG_MICROS) {
      Long earlier = stored.get().putIfAbsent(partition, first);
      if (earlier == null) {
        stored.set(stored.get());
      } else {
        since.put(partition, earlier);
      }
    }
  }
}
