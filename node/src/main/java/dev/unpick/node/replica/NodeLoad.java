package dev.unpick.node.replica;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How often a node's leaders can afford to write log entries. The count of replicas gives a gap
 * that the machine could bear if all were busy. While the node leaves most of its cores idle, it
 * spends them on a shorter one. See journal/live-latency.md.
 */
final class NodeLoad {
  /** Of the node's cores. Between the two the gap stays, and the rest is left for a repair. */
  private static final double ROOMY_SHARE = 0.35;

  private static final double BUSY_SHARE = 0.5;
  private static final long BEAT_NANOS = 4_000_000;
  private static final double STEP = 1.5;
  private static final long CORE_GAP_NANOS = 2_500_000;
  private static final long CORE_TICK_NANOS = 500_000;
  private static final long MOST_TICK_NANOS = 50_000_000;

  private final double cores;
  private final long longestGapNanos;
  private final long tickNanos;
  private volatile long gapNanos;
  private long lastCpuNanos;
  private long lastNanos;

  /** The first argument is the node's share of its machine. */
  NodeLoad(double cores, double replicasPerCore, long now) {
    this.cores = cores;
    longestGapNanos =
        Math.clamp(
            (long) (replicasPerCore * CORE_GAP_NANOS),
            2 * BatchTimer.LEAST_GAP_NANOS,
            BatchTimer.CROWDED_GAP_NANOS);
    tickNanos =
        Math.clamp(
            (long) (replicasPerCore * CORE_TICK_NANOS),
            BatchTimer.LEAST_TICK_NANOS,
            MOST_TICK_NANOS);
    gapNanos = longestGapNanos;
    lastNanos = now;
  }

  /** About once a second, from one thread at a time. */
  void measure() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    measure(system.getProcessCpuTime(), System.nanoTime());
  }

  void measure(long cpuNanos, long now) {
    double share = (cpuNanos - lastCpuNanos) / cores / Math.max(1, now - lastNanos);
    lastCpuNanos = cpuNanos;
    lastNanos = now;
    if (share > BUSY_SHARE) {
      gapNanos = longestGapNanos;
    } else if (share < ROOMY_SHARE) {
      long shorter = (long) (gapNanos / STEP);
      gapNanos = Math.max(shorter, BatchTimer.LEAST_GAP_NANOS);
    }
  }

  /**
   * Whether its machine runs several nodes for each core, so that they take time from each other.
   */
  boolean sharesCores() {
    return cores < 0.5;
  }

  /** Between one group's entries, while its commits are prompt. */
  long gapNanos() {
    return gapNanos;
  }

  /** For how long the turns of replicas that share threads may gather. */
  long beatNanos() {
    return gapNanos < BatchTimer.CROWDED_GAP_NANOS ? 0 : BEAT_NANOS;
  }

  /** The same, for a group or a node with no time to spare. */
  long longestGapNanos() {
    return longestGapNanos;
  }

  /**
   * Between the ticks of a leader with live traffic. Hundreds would spend more on those than on it.
   */
  long tickNanos() {
    return tickNanos;
  }
}
