package dev.unpick.core.coordinator;

import dev.unpick.core.control.Lapse;
import dev.unpick.core.control.Report;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.topology.Safeguards;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Moves the horizon, before which history is not repairable. What waits for a person holds it back,
 * since any later action may depend on the answer.
 */
final class Expiry {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick", "A partition went back to decisions whose history has expired", "");

  /** The horizon moves in this many steps over one period of retention. */
  private static final int STEPS = 720;

  private final RepairStore repairStore;
  private final Reports reports;
  private final Supplier<Safeguards> safeguards;
  private final Uptime uptime;
  private long overdueMicros;

  Expiry(
      Staging staging,
      RepairStore repairStore,
      Reports reports,
      Supplier<Safeguards> safeguards,
      long now) {
    this.repairStore = repairStore;
    this.reports = reports;
    this.safeguards = safeguards;
    uptime = new Uptime(staging, now);
  }

  static Lapse lapseOf(RepairStore repairStore) {
    CoordinatorState state = repairStore.coordinatorState();
    return new Lapse(state.lapsedBefore, state.lapsedBy, state.listsFrom);
  }

  /** How far history is being kept past its retention. */
  long overdueSeconds() {
    return TimeUnit.MICROSECONDS.toSeconds(overdueMicros);
  }

  /** What needs the oldest history that is kept, in an operator's words. */
  String holder() {
    List<Long> withheld = repairStore.withheld();
    if (!withheld.isEmpty()) {
      return "repair " + withheld.getFirst() + ", which needs approval";
    }
    List<Repair> open = repairStore.open();
    if (!open.isEmpty()) {
      return "repair " + open.getFirst().id + ", which is open";
    }
    long ofPartitions = reports.least(Report::pinClock);
    Question question = repairStore.questions().pinning();
    if (question != null && repairStore.questions().pinClock() <= ofPartitions) {
      return "the question " + question.id();
    }
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null && report.pinClock() == ofPartitions) {
        return reports.catalog().groupName(partition)
            + ", which has an open decision, outside effect or late call from then, or is down";
      }
    }
    return "partitions that have yet to report";
  }

  /** Call it between repairs, once every partition has reported the last one done. */
  void advance(boolean allAreHeard, long now) {
    CoordinatorState state = repairStore.coordinatorState();
    long retentionMicros = safeguards.get().retentionMicros();
    long firstClock = reports.least(Report::firstClock);
    // The partitions' clocks have a say, so that this node's alone cannot expire everything.
    long due =
        Math.min(
            uptime.dueBefore(now, retentionMicros, state.horizon, firstClock),
            reports.furthestClock() - retentionMicros);
    long horizon = Math.min(due, pinClock(state));
    long reached = repairStore.withheld().isEmpty() ? horizon : 0;
    overdueMicros = Math.max(0, due - Math.max(Math.max(reached, state.horizon), firstClock));
    // A verdict that is still to be taken would fall below the horizon, and be dropped. So would
    // what the stop of a withheld repair has to bring back.
    if (!repairStore.approved().isEmpty()
        || !repairStore.withheld().isEmpty()
        || !reports.all(report -> report.followUps().isEmpty())) {
      return;
    }
    if (horizon > firstClock && horizon - state.horizon > retentionMicros / STEPS) {
      moveTo(horizon);
    }
    long pinned = reports.least(Report::pinClock);
    if (allAreHeard && pinned > 0 && pinned < state.horizon && state.lapsedBefore < state.horizon) {
      Repair repair = repairStore.create(Repair.Kind.FOLLOW_UP, List.of(), AUTHOR, now);

      repairStore.approve(repair);
      repairStore.amend().lapsedBefore = state.horizon;
      repairStore.amend().lapsedBy = repair.id;
    }
  }

  private long pinClock(CoordinatorState state) {
    long ofPlans = repairStore.open().isEmpty() ? Long.MAX_VALUE : state.horizon;
    long ofQuestions = repairStore.questions().pinClock();
    return Math.min(reports.least(Report::pinClock), Math.min(ofPlans, ofQuestions));
  }

  private void moveTo(long horizon) {
    repairStore.amend().horizon = horizon;
    repairStore.amend().listsFrom = repairStore.questions().expireBefore(horizon);
    repairStore.moves().expireBefore(horizon);
    repairStore.open().forEach(repairStore.attempts()::redraft);
  }
}
