package dev.unpick.node.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How fast one replica's rows grow, which no expiry ends. It goes by each day's smallest size,
 * since drafts and merges come and go. It takes the lesser of two days' gains, so that a refill or
 * an import does not look like growth. One thread measures, and any may ask.
 */
final class RowGrowth {
  private static final Duration DAY = Duration.ofDays(1);
  private static final long SAMPLE_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int DAYS = 3;

  private final LongSupplier bytes;
  private final List<Long> smallestByDay = new ArrayList<>();
  private long dayBeganNanos;
  private long sampledNanos;
  private long smallestToday = Long.MAX_VALUE;
  private volatile long bytesPerDay;

  RowGrowth(LongSupplier bytes, long nowNanos) {
    this.bytes = bytes;
    dayBeganNanos = nowNanos;
    sampledNanos = nowNanos;
  }

  /** It asks for the size only now and then. */
  void measure(long nowNanos) {
    if (nowNanos - sampledNanos < SAMPLE_NANOS) {
      return;
    }
    sampledNanos = nowNanos;
    smallestToday = Math.min(smallestToday, bytes.getAsLong());
    if (nowNanos - dayBeganNanos >= DAY.toNanos()) {
      dayBeganNanos = nowNanos;
      endDay();
    }
  }

  private void endDay() {
    smallestByDay.add(smallestToday);
    smallestToday = Long.MAX_VALUE;
    if (smallestByDay.size() == DAYS) {
      long first = smallestByDay.removeFirst();
      long middle = smallestByDay.getFirst();
      bytesPerDay = Math.max(0, Math.min(middle - first, smallestByDay.getLast() - middle));
    }
  }

  double bytesPerSecond() {
    return (double) bytesPerDay / (double) DAY.toSeconds();
  }
}
