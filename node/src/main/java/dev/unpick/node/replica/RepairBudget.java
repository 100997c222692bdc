package dev.unpick.node.replica;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.node.config.Cluster;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * How many cores a node's repairs may use. It follows the mean time that live requests take in the
 * node's leaders: while that is much longer than it was with no repair, and jobs wait for cores,
 * the budget shrinks. Otherwise it grows. All else that a repair costs, in log entries, merges and
 * flushes, comes from its jobs, and so shrinks with it. There is a floor, so a repair always ends.
 *
 * <p>A job may exceed the budget at any moment at which the replicas' shared threads have time to
 * spare. They run the live writes, and also the merges and the applying that jobs cause.
 */
final class RepairBudget {

  static final long PERIOD_NANOS = 25_000_000;

  /** With no job for this long, what requests take is what they take without a repair. */
  static final long QUIET_NANOS = 1_000_000_000;

  /**
   * Larger entries take this much longer on an idle machine too, and fewer cores would not help.
   */
  private static final long TOLERATED_NANOS = 10_000_000;

  /** A node that starts amid a repair is slow anyway, with its cold code and its backlog. */
  static final long STARTING_NANOS = 30_000_000_000L;

  /** A group may wait this long for others in the middle of a repair. */
  static final long BETWEEN_DRAFTS_NANOS = 10_000_000_000L;

  private static final double TOLERATED_RATIO = 1.5;

  /** Jobs that take less than this times their CPU time find free cores. Pauses add a tenth. */
  private static final double UNCONTENDED_RATIO = 1.5;

  private static final double SMOOTHING_OF_JOBS = 64;
  private static final double SHRINK = 0.7;
  private static final double GROW = 1.15;

  private static final double SMOOTHING = 16;

  /** Jobs may run ahead of the budget by this much of one core's time. */
  private static final long BURST_NANOS = 10_000_000;

  /** Jobs that have used spare time must not use up the floor for longer. */
  private static final long MOST_DEBT_NANOS = 250_000_000;

  /** How soon a job that waits asks again. Spare time comes and goes with each beat. */
  private static final long ASKING_NANOS = 2_000_000;

  private final int mostCores;
  private final int nodeCores;
  private volatile double share;
  private final long startedAt;
  private volatile double cores;
  private volatile BooleanSupplier hasSpareTime = () -> false;
  private volatile long periodEnd;
  private volatile long lastJobAt;
  private volatile long lastDraftAt;
  private final LongAdder servedNanos = new LongAdder();
  private final LongAdder served = new LongAdder();
  private double usualNanos;
  private long usualPeriods;
  private double jobCpuNanos;
  private double jobNanos;

  /** When the jobs so far would have been done, on as many cores as were allowed. */
  private long paidUntil;

  private long throttledUntil;
  private long throttledNanos;

  RepairBudget(int mostCores, int nodeCores, long now) {
    this.mostCores = mostCores;
    this.nodeCores = nodeCores;
    share = Cluster.DEFAULT_REPAIR_PERCENT / 100.0;
    startedAt = now;
    cores = mostCores;
    periodEnd = now + PERIOD_NANOS;
    lastJobAt = now - QUIET_NANOS;
    lastDraftAt = now - BETWEEN_DRAFTS_NANOS;
    paidUntil = now;
    throttledUntil = now;
  }

  double cores() {
    return cores;
  }

  /** What repairs get of a node, and of a leader's thread, however slow live requests are. */
  double share() {
    return share;
  }

  void setPercent(int percent) {
    share = percent / 100.0;
  }

  void exceedWhile(BooleanSupplier spareTime) {
    hasSpareTime = spareTime;
  }

  /**
   * A live request has been answered after this long in the leader. It seldom takes the lock, which
   * a worker may hold while it waits for a core.
   */
  void served(long nanos, long now) {
    if (now - periodEnd >= 0) {
      adapt(now);
    }
    servedNanos.add(nanos);
    served.increment();
  }

  boolean isInUse(long now) {
    return now - lastJobAt < QUIET_NANOS;
  }

  /** Notes a batch that a follower applies. */
  void follow(Batch batch, long now) {
    for (Batch.Put put : batch.puts()) {
      if (Spaces.isOfEpoch(put.space())) {
        lastDraftAt = now;
        return;
      }
    }
  }

  /** Whether a group of this node is being repaired, here or by its leader elsewhere. */
  boolean isRepairing(long now) {
    return now - lastDraftAt < BETWEEN_DRAFTS_NANOS || isInUse(now);
  }

  /** Now if a job may start, and otherwise when to ask again. */
  synchronized long startAt(long now) {
    adapt(now);
    lastJobAt = now;
    paidUntil = now - paidUntil > BURST_NANOS ? now - BURST_NANOS : paidUntil;
    if (cores >= mostCores || paidUntil - now <= 0 || hasSpareTime.getAsBoolean()) {
      return now;
    }
    if (throttledUntil - now <= 0) {
      throttledUntil = now + Math.min(paidUntil - now, ASKING_NANOS);
      throttledNanos += throttledUntil - now;
    }
    return throttledUntil;
  }

  /** For how long it has made a job wait, in all. */
  synchronized long throttledNanos() {
    return throttledNanos;
  }

  /** In CPU time, since a job on a full machine mostly waits for a core. */
  synchronized void spent(long nanos, long now) {
    lastJobAt = now;
    // One very long job must not silence the next for longer.
    paidUntil += cores >= mostCores ? 0 : (long) (Math.min(nanos, 4 * PERIOD_NANOS) / cores);
    paidUntil = now + Math.min(paidUntil - now, MOST_DEBT_NANOS);
  }

  /** A job has used so much CPU time, and has taken so long. */
  synchronized void ran(long cpuNanos, long nanos) {
    jobCpuNanos += (cpuNanos - jobCpuNanos) / SMOOTHING_OF_JOBS;
    jobNanos += (nanos - jobNanos) / SMOOTHING_OF_JOBS;
  }

  /** Jobs then take no core from live requests, so fewer of them would not help. */
  private boolean hasIdleCores() {
    return jobNanos < UNCONTENDED_RATIO * jobCpuNanos;
  }

  private synchronized void adapt(long now) {
    if (now - periodEnd < 0) {
      return;
    }
    long requests = served.sumThenReset();
    double mean = (double) servedNanos.sumThenReset() / Math.max(1, requests);
    if (isInUse(now) && usualPeriods < SMOOTHING && now - startedAt < STARTING_NANOS) {
      cores = mostCores;
    } else if (isInUse(now)) {
      boolean delayed = mean > TOLERATED_RATIO * usualNanos + TOLERATED_NANOS && !hasIdleCores();
      // The other half goes on what the jobs cause.
      double floorCores = Math.min(mostCores, share * nodeCores / 2);
      cores = Math.clamp(cores * (delayed ? SHRINK : GROW), floorCores, mostCores);
    } else {
      usualPeriods += requests == 0 ? 0 : 1;
      usualNanos += requests == 0 ? 0 : (mean - usualNanos) / SMOOTHING;
      cores = mostCores;
    }
    periodEnd = now + PERIOD_NANOS;
  }
}
