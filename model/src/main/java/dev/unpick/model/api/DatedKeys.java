package dev.unpick.model.api;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Idempotency keys that begin with when they were made, as in {@code @1799396160.x7}. After a
 * resume or a restore, a later date shows that a request is no repeat of a lost one.
 */
public final class DatedKeys {
  private static final Pattern DATE = Pattern.compile("@([0-9]{10})\\.");

  private DatedKeys() {}

  public static String of(Instant made, String unique) {
    return "@" + made.getEpochSecond() + "." + unique;
  }

  /** 0 for a key that has no date. */
  public static long microsOf(String key) {
    Matcher date = DATE.matcher(key);
    return date.lookingAt() ? TimeUnit.SECONDS.toMicros(Long.parseLong(date.group(1))) : 0;
  }
}
