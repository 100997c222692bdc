package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.Settings;
import dev.unpick.core.control.Epochs;
import dev.unpick.core.control.Report;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.TreeSet;

/**
 * Finds an epoch whose corrections may leave although repairs and restarts keep coming. It keeps to
 * one epoch until each partition has said once that its results are in, after the last follow-up of
 * the repairs so far. The follow-ups of later repairs hold nothing up.
 */
final class SteadyRelease {
  /** Until then, a recipient whom the next repairs concern too gets one correction for all. */
  private static final long PATIENCE_MICROS = 10_000_000;

  /** Most epochs are released sooner, in the usual way, and need no entry for who is ready. */
  private static final long STORE_AFTER_MICROS = 1_000_000;

  /** In place of an epoch: the follow-up that the partitions must have seen has yet to end. */
  private static final long AFTER_FOLLOW_UP = Long.MAX_VALUE;

  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  private static final class Candidate {
    long epoch;
    long chosenAt;
    long lastRepair;
    long losses;

    /** The epoch whose results must be in: this one, or that of its last follow-up. */
    long resultsThrough;

    TreeSet<Integer> ready = new TreeSet<>();
  }

  private final RepairStore repairStore;
  private final Reports reports;
  private final Register<Candidate> stored;
  private final Candidate candidate;
  private boolean hasChanges;
  private long storedAt;

  SteadyRelease(Staging staging, RepairStore repairStore, Reports reports) {
    this.repairStore = repairStore;
    this.reports = reports;
    stored =
        staging.register(
            Spaces.CONTROL,
            Tables.Control.NEXT_RELEASE,
            Codec.json(Candidate.class),
            new Candidate());
    candidate = stored.get();
  }

  /**
   * Call it in each step. Returns an epoch to release, or 0.
   *
   * @param isQuiet whether no repair is being applied, and all who are heard have their results
   */
  long observe(boolean isQuiet, long now) {
    CoordinatorState state = repairStore.coordinatorState();
    if (candidate.epoch <= state.released || candidate.losses != state.losses) {
      choose(state, now);
    }
    if (candidate.epoch <= state.released) {
      return 0;
    }
    if (hasFollowUps()) {
      awaitResultsThrough(AFTER_FOLLOW_UP);
    } else if (candidate.resultsThrough == AFTER_FOLLOW_UP) {
      awaitResultsThrough(state.lastDone);
    }
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null && report.reviews().resultsThrough() >= candidate.resultsThrough) {
        hasChanges |= candidate.ready.add(partition);
      }
    }
    if (hasChanges && Math.abs(now - storedAt) >= STORE_AFTER_MICROS) {
      stored.set(candidate);
      hasChanges = false;
      storedAt = now;
    }
    return isDue(isQuiet, state.lastDone > candidate.epoch, now) ? candidate.epoch : 0;
  }

  private boolean isDue(boolean isQuiet, boolean isPassed, long now) {
    long waited = Math.abs(now - candidate.chosenAt);
    return candidate.ready.size() == reports.partitions().size()
        ? waited >= PATIENCE_MICROS && (isPassed || isQuiet)
        : waited >= Settings.RESULT_PATIENCE_MICROS && isPassed;
  }

  private void choose(CoordinatorState state, long now) {
    // An overtaker's corrections wait for the repair that it has passed.
    long epoch = Epochs.isOdd(state.lastDone) ? 0 : state.lastDone;
    candidate.epoch = epoch;
    candidate.losses = state.losses;
    if (epoch > state.released) {
      candidate.chosenAt = now;
      candidate.lastRepair = state.lastRepair;
      candidate.resultsThrough = epoch;
      candidate.ready.clear();
      hasChanges = true;
      storedAt = now;
    }
  }

  private void awaitResultsThrough(long epoch) {
    if (candidate.resultsThrough != epoch) {
      candidate.resultsThrough = epoch;
      candidate.ready.clear();
      stored.set(candidate); // At once, or the next leader might release too soon.
    }
  }

  /** Whether a follow-up to the repairs so far is under way, or has been asked for. */
  private boolean hasFollowUps() {
    for (Repair open : repairStore.inHand(it -> it.phase().isApproved())) {
      if (open.kind == Repair.Kind.FOLLOW_UP && (open.payer == null || isCovered(open))) {
        return true;
      }
    }
    return reports.partitions().stream().anyMatch(this::asksForOne);
  }

  private boolean asksForOne(int partition) {
    Report report = reports.of(partition);
    if (report == null || report.followUps().isEmpty()) {
      return false;
    }
    long taken = repairStore.coordinatorState().followUpsTaken.getOrDefault(partition, 0L);
    return report.followUps().stream()
        .skip(Math.max(0, taken - report.firstFollowUp()))
        .anyMatch(this::isCovered);
  }

  /** See {@code OutboxHost.requestVerdict}. One that names no repair may be anybody's. */
  private boolean isCovered(Ruling.Verdict asked) {
    Repair cause = asked.choice() == Ruling.Choice.ASK ? null : repairStore.find(asked.seen());
    return cause == null || isCovered(cause);
  }

  private boolean isCovered(Repair repair) {
    return repairStore.payerOf(repair).id <= candidate.lastRepair;
  }
}
