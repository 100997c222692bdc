package dev.unpick.core.attach;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.concurrent.TimeUnit;

/** When all of the database's transactions were last recorded, and which tables are not. */
public final class Lag {
  private static final long NOTED_EVERY_MICROS = 5_000_000;
  private static final Codec<String> NAMES = Codec.json(String.class);

  /** 0 while no database is attached. */
  private final Register<Long> currentMicros;

  private final Register<String> unrecorded;

  public Lag(Staging staging) {
    currentMicros =
        staging.register(Spaces.ATTACHED, Tables.Attached.RECORDED_THROUGH, Codec.NUMBER, 0L);
    unrecorded = staging.register(Spaces.ATTACHED, Tables.Attached.UNRECORDED_TABLES, NAMES, "");
  }

  public void note(Sync sync, long now) {
    String tables = sync.detach() ? "" : sync.unrecorded();
    if (tables != null && !tables.equals(unrecorded.get())) {
      unrecorded.set(tables);
    }
    if (sync.detach()) {
      currentMicros.set(0L);
    } else if (sync.current() && Math.abs(now - currentMicros.get()) >= NOTED_EVERY_MICROS) {
      currentMicros.set(now);
    }
  }

  /** Empty if there are none. */
  public static String unrecorded(Store store) {
    byte[] stored = store.get(Spaces.ATTACHED, new byte[] {Tables.Attached.UNRECORDED_TABLES});
    return stored == null ? "" : NAMES.decode(stored);
  }

  public static long seconds(Store store, long now) {
    byte[] stored = store.get(Spaces.ATTACHED, new byte[] {Tables.Attached.RECORDED_THROUGH});
    long current = stored == null ? 0 : Codec.NUMBER.decode(stored);
    return current == 0 ? 0 : TimeUnit.MICROSECONDS.toSeconds(Math.max(0, now - current));
  }
}
