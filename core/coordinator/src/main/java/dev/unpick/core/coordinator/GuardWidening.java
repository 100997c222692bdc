package dev.unpick.core.coordinator;

import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Report;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides when a round is held for a guard's sake. What has switched in an outage is guarded until
 * the repair is sealed, which can be hours after the absent partitions are back. A handler that
 * first relies on them in that time is refused, until a sealed round gives all guards a reach that
 * has its writes.
 *
 * <p>That round cannot wait for the returned partitions to catch up, so they still count as absent
 * in it. Nothing is stored here: a partition asks again whenever it refuses such a write.
 */
final class GuardWidening {
  private static final long BEHIND_MICROS = 1_000_000;
  private static final long LEAST_REST_MICROS = 1_000_000;

  private final Reports reports;
  private final long epoch;

  /** The partitions for which a round is under way. */
  private final Set<Integer> asking = new TreeSet<>();

  /** It only grows during a round, since each change begins the round anew. */
  private final Set<Integer> behind = new TreeSet<>();

  private long begunAt;
  private long endedAt;

  GuardWidening(Reports reports, long epoch) {
    this.reports = reports;
    this.epoch = epoch;
  }

  /**
   * Call it in each step in which a round could be held.
   *
   * @param wereAbsent from the last round that was cleared
   * @param inOutage rounds go on anyway, and serve the guards too unless somebody is behind
   */
  void observe(Set<Integer> wereAbsent, Set<Integer> silent, boolean inOutage, long now) {
    boolean begins = !isOn();
    if (begins && !hasRested(now)) {
      return;
    }
    wereAbsent.stream().filter(it -> !silent.contains(it) && isBehind(it)).forEach(behind::add);
    if (begins && !(inOutage && behind.isEmpty())) {
      reports.partitions().stream().filter(this::wantsSeal).forEach(asking::add);
    }
    asking.removeAll(silent);
    asking.removeAll(behind);
    if (!isOn()) {
      behind.clear();
    } else if (begins) {
      begunAt = now;
      endedAt = 0;
    }
  }

  /** A round holds up the partitions that are behind, so they get at least half of the time. */
  private boolean hasRested(long now) {
    return endedAt == 0
        || Math.abs(now - endedAt) >= Math.max(LEAST_REST_MICROS, Math.abs(endedAt - begunAt));
  }

  /** In a round its survey counts, since what waits for an absent partition is no backlog. */
  private boolean isBehind(int partition) {
    Report report = reports.of(partition);
    Report.Progress progress = reports.of(partition, epoch);
    if (report == null || progress == null) {
      return true;
    }
    Outage.Survey survey = report.survey();
    long drafted = (survey == null ? progress.lowMark() : survey.lowMark()).clock();
    return drafted < reports.furthestClock() - BEHIND_MICROS;
  }

  private boolean wantsSeal(int partition) {
    Report.Progress progress = reports.of(partition, epoch);
    return progress != null && progress.stage() == Outage.Stage.WANTS_SEAL;
  }

  /** A sealed round has been cleared, or none can be held. */
  void end(long now) {
    endedAt = isOn() ? now : endedAt;
    asking.clear();
    behind.clear();
  }

  boolean isOn() {
    return !asking.isEmpty();
  }

  /** The partitions that are up, and count as absent in this round. */
  Set<Integer> behind() {
    return behind;
  }
}
