package dev.unpick.node.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Measures what a virtual machine's host withholds of the CPU time that it wants. That may come in
 * slices too short for the {@link PauseMeter}. The share does not fall when the node has less to
 * do, so it does not take back leaders that it cannot carry. Only Linux tells.
 */
final class StealMeter {
  private static final Path COUNTERS = Path.of("/proc/stat");
  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;
  private static final int STEAL = 7;

  private static final double SMOOTHING = 5;

  /** What an idle machine loses is the delay of its wake-ups, and says nothing of its capacity. */
  private static final double LEAST_WANTED = 0.1;

  /** A machine that wants less of its time than this is not short of any, whatever it loses. */
  private static final double SHORT_FROM = 0.75;

  /** Some hosts take this much in slices that are long enough to be pauses. */
  private static final double PAUSING_SHARE = 0.15;

  private long[] last = {};
  private volatile double share;
  private volatile boolean isShort;
  private volatile boolean explainsPauses;

  /** Once a second, from one thread. */
  void measure() {
    try (Stream<String> lines = Files.lines(COUNTERS)) {
      lines.findFirst().ifPresent(this::measure);
    } catch (IOException | UncheckedIOException | NumberFormatException _) {
      // Then nothing counts as withheld.
    }
  }

  /** Takes the line with the totals of all cores. */
  void measure(String totals) {
    long[] now =
        Arrays.stream(totals.split(" +", -1))
            .skip(1)
            .limit(STEAL + 1)
            .mapToLong(Long::parseLong)
            .toArray();
    if (last.length > STEAL) {
      long all = Arrays.stream(now).sum() - Arrays.stream(last).sum();
      long wanted = all - (now[IDLE] - last[IDLE]) - (now[IO_WAIT] - last[IO_WAIT]);
      double stolen =
          wanted <= LEAST_WANTED * all ? 0 : (double) (now[STEAL] - last[STEAL]) / wanted;
      share = Double.isNaN(share) ? stolen : share + (stolen - share) / SMOOTHING;
      explainsPauses = Math.max(stolen, share) >= PAUSING_SHARE;
      isShort = wanted >= SHORT_FROM * all;
    } else {
      share = Double.NaN; // Or a node that has just started would pass for quick on any host.
    }
    last = now;
  }

  /** Whether the machine had little time to spare in the last second. */
  boolean isShort() {
    return isShort;
  }

  /** Whether the host has lately taken enough for the node's pauses to be its doing. */
  boolean explainsPauses() {
    return explainsPauses;
  }

  /** How many hundredths it gets of the time that it wants, or 0 if that is not known yet. */
  int grantedPercent() {
    double stolen = share;
    return Double.isNaN(stolen) ? 0 : (int) Math.max(1, Math.round(100 * (1 - stolen)));
  }
}
