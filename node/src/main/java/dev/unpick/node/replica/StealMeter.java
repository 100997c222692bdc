package dev.unpick.node.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Measures what a virtual machine's host withholds of the CPU time that it wants. While the machine
 * has time to spare, that is mostly the delay of its wake-ups, which comes and goes and says
 * nothing of what it can do. Only Linux tells. See journal/leaders-settle.md.
 */
final class StealMeter {
  private static final Path COUNTERS = Path.of("/proc/stat");
  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;
  private static final int STEAL = 7;

  private static final double IDLE_SMOOTHING = 3;
  private static final double STEAL_SMOOTHING = 6;

  /** A machine that is idle for more of its time is not short of any, whatever it loses. */
  private static final double SHORT_UP_TO = 0.15;

  /** Some hosts take this much in slices that are long enough to be pauses. */
  private static final double PAUSING_SHARE = 0.1;

  private long[] last = {};
  private volatile double idle = 1;
  private volatile double stolen;
  private volatile double lately;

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
    long all = Arrays.stream(now).sum() - Arrays.stream(last).sum();
    if (last.length > STEAL && all > 0) {
      long spare = now[IDLE] - last[IDLE] + now[IO_WAIT] - last[IO_WAIT];
      double share = (double) (now[STEAL] - last[STEAL]) / Math.max(1, all - spare);
      idle = towards((double) spare / all, idle, IDLE_SMOOTHING);
      stolen = towards(share, stolen, STEAL_SMOOTHING);
      lately = Math.max(share, stolen);
    }
    last = now;
  }

  /** Whether the host has lately taken enough for such pauses of the node to be its doing. */
  boolean explains(Capacity.Sign pauses) {
    return lately >= (pauses == Capacity.Sign.SICK ? 2 : 1) * PAUSING_SHARE;
  }

  /** How many hundredths it gets of the time that it wants: all, unless it has none to spare. */
  int grantedPercent() {
    return idle <= SHORT_UP_TO ? (int) Math.round(100 * (1 - stolen)) : 100;
  }

  private static double towards(double sample, double mean, double smoothing) {
    return mean + (sample - mean) / smoothing;
  }
}
