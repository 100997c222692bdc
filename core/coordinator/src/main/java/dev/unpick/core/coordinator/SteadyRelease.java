package dev.unpick.core.coordinator;

import dev.unpick.core.control.Epochs;
import dev.unpick.core.control.Report;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds an epoch whose corrections may leave although repairs keep coming. It keeps to one epoch
 * until each partition has said once that all its results are in, with no follow-up meanwhile.
 */
final class SteadyRelease {
  /** Until then, a recipient whom the next repairs concern too gets one correction for all. */
  private static final long PATIENCE_MICROS = 10_000_000;

  private final RepairStore repairStore;
  private final Reports reports;
  private final Set<Integer> ready = new HashSet<>();
  private long epoch;
  private long chosenAt;

  SteadyRelease(RepairStore repairStore, Reports reports) {
    this.repairStore = repairStore;
    this.reports = reports;
  }

  /** Call it in each step in which a repair is being applied. Returns that epoch, or 0. */
  long observe(long now) {
    CoordinatorState state = repairStore.coordinatorState();
    if (epoch <= state.released || !state.followUpsUnderWay.isEmpty()) {
      // An overtaker's corrections wait for the repair that it has passed.
      epoch = Epochs.isOdd(state.lastDone) ? 0 : state.lastDone;
      chosenAt = now;
      ready.clear();
      return 0;
    }
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report == null || !report.followUps().isEmpty()) {
        ready.remove(partition);
      } else if (report.lastDone() >= epoch && report.awaitedResults() == 0) {
        ready.add(partition);
      }
    }
    boolean isDue = state.lastDone > epoch && Math.abs(now - chosenAt) >= PATIENCE_MICROS;
    return isDue && ready.size() == reports.partitions().size() ? epoch : 0;
  }
}
