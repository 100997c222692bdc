package dev.unpick.core.attach;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Tables whose entries go once the history of their time has. One pass a day looks for those. */
public final class ExpiringTables {
  private static final long PERIOD_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final int ENTRIES_PER_TICK = 512;

  /** Takes a page of a table, from its start for null. Returns where the next begins, or null. */
  interface Sweep {
    byte @Nullable [] sweep(byte @Nullable [] from, long horizon);
  }

  private record Swept<K, V>(
      char tag, Class<K> keys, StateTable<K, V> table, ToLongFunction<V> micros) implements Sweep {
    @Override
    public byte @Nullable [] sweep(byte @Nullable [] from, long horizon) {
      return visit(
          table,
          tag,
          from,
          found -> {
            if (micros.applyAsLong(found.value()) <= horizon) {
              var key = new String(Staging.untagged(found.key()), StandardCharsets.UTF_8);
              table.put(Json.read(key, keys), null);
            }
          });
    }
  }

  private final Staging staging;
  private final Register<Long> sweptAt;
  private final List<Sweep> tables = new ArrayList<>();
  private int table;
  private byte @Nullable [] next;

  public ExpiringTables(Staging staging) {
    this.staging = staging;
    sweptAt = staging.register(Spaces.ATTACHED, Tables.Attached.SWEPT_AT, Codec.NUMBER, 0L);
  }

  <K, V> StateTable<K, V> table(
      char tag, Class<K> keys, Class<V> values, ToLongFunction<V> micros) {
    StateTable<K, V> opened =
        staging.table(
            Spaces.ATTACHED,
            tag,
            key -> Json.write(key).getBytes(StandardCharsets.UTF_8),
            Codec.json(values));
    tables.add(new Swept<>(tag, keys, opened, micros));
    return opened;
  }

  void add(Sweep other) {
    tables.add(other);
  }

  static <V> byte @Nullable [] visit(
      StateTable<?, V> table,
      char tag,
      byte @Nullable [] from,
      Consumer<StateTable.Found<V>> visitor) {
    byte[] start = from != null ? from : new byte[] {(byte) tag};
    return table.visitPage(start, new byte[] {(byte) (tag + 1)}, ENTRIES_PER_TICK, visitor);
  }

  public long swept() {
    return sweptAt.get();
  }

  public void tick(long horizon) {
    if (horizon - sweptAt.get() < PERIOD_MICROS) {
      return;
    }
    next = tables.get(table).sweep(next, horizon);
    if (next == null && ++table == tables.size()) {
      table = 0;
      sweptAt.set(horizon);
    }
  }
}
