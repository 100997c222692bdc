package dev.unpick.node.replica;

import dev.unpick.storage.history.Part;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When history, rows and logs will have filled a disk, if they go on growing. History goes by its
 * files' own dates, so it needs no memory, and a refill or another program's files do not look like
 * growth.
 */
final class DiskForecast {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long DAY_SECONDS = TimeUnit.DAYS.toSeconds(1);

  /** Less history than this says too little about a day's. */
  private static final long SHORTEST_BASIS = TimeUnit.HOURS.toMicros(1);

  /** An expired action stays for a day, and then until its slice has expired. */
  private static final long LINGER = 2 * DAY;

  /** About what closing a slice leaves of it. */
  private static final double CLOSED_SHARE = 0.75;

  private static final int DAYS_AHEAD = 365;

  private DiskForecast() {}

  /**
   * Null if the disk lasts for a year, or nothing can be said yet.
   *
   * @param files of all the node's replicas
   * @param others the growth of their logs and rows
   * @param freeBytes until writes are refused
   */
  static @Nullable Long secondsUntilFull(
      List<Part> files,
      List<LogGrowth.Outlook> others,
      long freeBytes,
      Duration retention,
      long nowMicros) {
    double[] history = growthByDay(files, retention, nowMicros);
    double before = 0;
    for (int day = 0; day < DAYS_AHEAD; day++) {
      long low = day * DAY_SECONDS;
      long high = low + DAY_SECONDS;
      if (before + history[day] + growthAfter(others, high) > freeBytes) {
        while (high - low > 1) {
          long middle = (low + high) / 2;
          double today = history[day] * (middle % DAY_SECONDS) / DAY_SECONDS;
          if (before + today + growthAfter(others, middle) > freeBytes) {
            high = middle;
          } else {
            low = middle;
          }
        }
        return low;
      }
      before += history[day];
    }
    return null;
  }

  private static double growthAfter(List<LogGrowth.Outlook> others, long seconds) {
    double bytes = 0;
    for (LogGrowth.Outlook other : others) {
      bytes += other.after((double) seconds);
    }
    return bytes;
  }

  /** Each day brings as much as the last, less what is due to expire. */
  private static double[] growthByDay(List<Part> files, Duration retention, long nowMicros) {
    var growth = new double[DAYS_AHEAD];
    long oldest = files.stream().mapToLong(Part::firstClock).min().orElse(nowMicros);
    long basis = Math.min(DAY, nowMicros - oldest);
    if (basis < SHORTEST_BASIS) {
      return growth;
    }
    double daily = CLOSED_SHARE * bytesByDay(files, nowMicros - DAY, 1)[0] * DAY / basis;
    long kept = TimeUnit.MICROSECONDS.convert(retention) + LINGER;
    long slice = Math.max(DAY, kept / 30);
    boolean heldBack = nowMicros - oldest > kept + slice;
    double[] expiring = bytesByDay(heldBack ? List.of() : files, nowMicros - kept, DAYS_AHEAD);
    for (int day = 0; day < DAYS_AHEAD && (heldBack || day * DAY < kept); day++) {
      growth[day] = daily - expiring[day];
    }
    return growth;
  }

  /** A file's bytes are spread evenly over its span. */
  private static double[] bytesByDay(List<Part> files, long from, int days) {
    var bytes = new double[days];
    for (Part file : files) {
      long first = file.firstClock() - from;
      long end = file.lastClock() + 1 - from;
      for (long day = Math.max(0, first / DAY); day < days && day * DAY < end; day++) {
        long overlap = Math.min(end, (day + 1) * DAY) - Math.max(first, day * DAY);
        bytes[(int) day] += (double) file.bytes() * overlap / (end - first);
      }
    }
    return bytes;
  }
}
