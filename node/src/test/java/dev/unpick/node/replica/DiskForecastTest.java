package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.unpick.storage.history.Part;
import dev.unpick.storage.history.Slice;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DiskForecastTest {
  private static final long HOUR = TimeUnit.HOURS.toMicros(1);
  private static final long MIB = 1 << 20;
  private static final long NOW = 500_000 * HOUR;

  /** An hour's history takes 100 bytes, and 75 once it is closed. So a day's takes 1,800. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "too new to tell,                   0,    1,      100, ",
    "its first hours,                   6,    9000,   100, 5",
    "it fills before anything expires,  240,  18000,  100, 10",
    "it levels off first,               240,  45000,  100, ",
    "it is level,                       768,  900,    100, ",
    "traffic has doubled,               768,  18000,  200, 10",
    "a decision holds expiry back,      960,  180000, 100, 100",
    "for longer than a year,            960,  900000, 100, ",
  })
  void saysInHowManyDaysItIsFull(String story, int hours, long free, long lately, Long days) {
    Long seconds =
        DiskForecast.secondsUntilFull(
            history(hours, lately), List.of(), free, Duration.ofDays(30), NOW);

    assertThat(seconds == null ? null : Math.round(seconds / 86_400.0)).as(story).isEqualTo(days);
  }

  /** Each of 250 replicas has 8 MiB of log, and may reach 28. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "busy logs fill it long before history does, 1, 1000, 240",
    "quiet ones take longer,                     0.001, 1000, 240000",
    "they stop growing in time,                  1, 5001, ",
  })
  void logsCountUpToTheirCeilings(
      String story, double mibPerMinute, long freeMib, Long seconds, @TempDir Path folder)
      throws IOException {
    try (var file = new RandomAccessFile(folder.resolve("segment").toFile(), "rw")) {
      file.setLength(8 * MIB);
    }
    var growth = new LogGrowth(folder, 4 * MIB, new RowGrowth(() -> 0, 0), 0);
    long applied = Math.round(mibPerMinute * MIB * 1000);
    growth.applied(applied, applied);
    growth.measure();
    var logs = Collections.nCopies(250, growth.outlook(TimeUnit.MINUTES.toNanos(1000)));

    Long found =
        DiskForecast.secondsUntilFull(
            history(6, 100), logs, freeMib * MIB, Duration.ofDays(30), NOW);

    if (seconds == null) {
      assertThat(found).as(story).isNull();
    } else {
      assertThat(found).as(story).isCloseTo(seconds, withinPercentage(1));
    }
  }

  /** History is level in each, and 10,000 bytes are free. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "rows that keep growing fill it,  4, 1000, 0,      0,      10",
    "also beside a repair's drafts,   4, 1000, 0,      500000, 10",
    "two days say too little,         2, 1000, 0,      0,",
    "a refill is no growth,           4, 0,    900000, 0,",
  })
  void rowsCountToo(String story, int days, long daily, long refill, long drafts, Long expected) {
    var size = new AtomicLong();
    var growth = new RowGrowth(size::get, 0);
    for (long hour = 1; hour <= 24L * days; hour++) {
      size.set(daily * hour / 24 + (hour > 60 ? refill : 0) + (hour % 24 == 12 ? drafts : 0));
      growth.measure(TimeUnit.HOURS.toNanos(hour));
    }

    Long seconds =
        DiskForecast.secondsUntilFull(
            history(768, 100),
            List.of(new LogGrowth.Outlook(0, 0, growth.bytesPerSecond())),
            10_000,
            Duration.ofDays(30),
            NOW);

    assertThat(seconds == null ? null : Math.round(seconds / 86_400.0))
        .as(story)
        .isEqualTo(expected);
  }

  private static List<Part> history(int hours, long lately) {
    var files = new ArrayList<Part>();
    for (int age = hours; age > 0; age--) {
      long first = NOW - age * HOUR;
      var slice = new Slice(first + HOUR, age > 24);
      files.add(new Part("", slice.closed() ? 75 : lately, first, first + HOUR - 1, 0, slice));
    }
    return files;
  }
}
