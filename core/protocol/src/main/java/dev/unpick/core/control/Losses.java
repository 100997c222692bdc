package dev.unpick.core.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.lang.ref.WeakReference;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;

/**
 * By partition, what a resume or a restore may have lost. After a restore every partition gets and
 * keeps the losses of all. So they are written as differences, and a node's leaders share one copy.
 */
public final class Losses {
  private static final Map<String, WeakReference<Losses>> SHARED =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SortedMap<Integer, HistoryLost> byPartition = new TreeMap<>();
  private final String packed;

  public Losses(Map<Integer, HistoryLost> losses) {
    byPartition.putAll(losses);
    var out = new Encoder();
    Map.Entry<Integer, HistoryLost> last = Map.entry(0, HistoryLost.NONE);
    for (var next : byPartition.entrySet()) {
      HistoryLost lost = next.getValue();
      out.count(next.getKey() - last.getKey())
          .signed(lost.afterClock() - last.getValue().afterClock())
          .signed(lost.untilClock() - last.getValue().untilClock())
          .flag(lost.startedEmpty())
          .count(lost.marginAndFlag());
      last = next;
    }
    packed = Base64.getEncoder().encodeToString(out.toBytes());
  }

  /** Format 3 stored an object. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Losses read(JsonNode stored) {
    var losses = new TreeMap<Integer, HistoryLost>();
    if (stored.isObject()) {
      stored.forEachEntry(
          (partition, lost) ->
              losses.put(
                  Integer.valueOf(partition), Json.MAPPER.convertValue(lost, HistoryLost.class)));
      return new Losses(losses);
    }
    WeakReference<Losses> shared = SHARED.get(stored.asText());
    Losses known = shared == null ? null : shared.get();
    if (known != null) {
      return known;
    }

    int partition = 0;
    HistoryLost last = HistoryLost.NONE;
    for (var in = new Decoder(Base64.getDecoder().decode(stored.asText())); in.hasMore(); ) {
      partition += in.count();
      last =
          HistoryLost.unpack(
              last.afterClock() + in.signed(),
              last.untilClock() + in.signed(),
              in.flag(),
              in.count());
      losses.put(partition, last);
    }
    var read = new Losses(losses);
    SHARED.put(read.packed, new WeakReference<>(read));
    return read;
  }

  @JsonValue
  String packed() {
    return packed;
  }

  public Map<Integer, HistoryLost> byPartition() {
    return Collections.unmodifiableMap(byPartition);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Losses losses && packed.equals(losses.packed);
  }

  @Override
  public int hashCode() {
    return packed.hashCode();
  }
}
