package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.concurrent.TimeUnit;

/**
 * A number in every group's store that asks its replicas to rid their files of what is deleted. It
 * has the hour in which that was last asked, and the hours that have run since. Those count up for
 * a day, because a group that writes nothing neither drops its log nor renews its backup.
 */
public final class Purges {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int BEATS = 24;

  private Purges() {}

  public static long next(long value, long now) {
    return Math.max(value / BEATS + 1, now / HOUR_MICROS) * BEATS;
  }

  public static long roundOf(long value) {
    return value / BEATS;
  }

  /** Whether its hours have been counted, or nothing was ever asked. */
  public static boolean hasEnded(long value) {
    return value == 0 || value % BEATS == BEATS - 1;
  }

  /** It differs for each time of asking, and is 0 before the first. */
  public static long roundIn(Store store) {
    byte[] stored = store.get(Spaces.META, new byte[] {Tables.Meta.PURGES});
    return stored == null ? 0 : roundOf(Codec.NUMBER.decode(stored));
  }
}
