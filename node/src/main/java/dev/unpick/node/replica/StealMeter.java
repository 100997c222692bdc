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

  /** A machine that is idle for more of its time is not short of any, unless it loses much. */
  private static final double SHORT_UP_TO = 0.15;

  private static final double GRAVELY_SHORT_UP_TO = 0.25;
  private static final double GRAVE_SHARE = 0.4;
  private static final double CONSIDERABLE_SHARE = 0.25;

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

  /** Whether the host has lately taken all of a node's pauses that are past what is tolerated. */
  boolean explains(double excessShare) {
    return lately >= Math.max(PAUSING_SHARE, excessShare);
  }

  /** Whether the host takes much, even if the machine has time to spare. */
  boolean isConsiderable() {
    return stolen >= CONSIDERABLE_SHARE;
  }

  /** How many hundredths it gets of the time that it wants: all, unless it has none to spare. */
  int grantedPercent() {
    boolean isShort = idle <= (stolen > GRAVE_SHARE ? GRAVELY_SHORT_UP_TO : SHORT_UP_TO);
    return isShort ? (int) Math.round(100 * (1 - stolen)) : 100;
  }

  private static double towards(double sample, double mean, double smoothing) {
    return mean + (sample - mean) / smoothing;
  }
}
