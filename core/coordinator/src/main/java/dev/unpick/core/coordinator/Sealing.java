package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.model.Position;
import java.util.Set;

/**
 * Decides when an attempt's keys may switch. Any live action that reads a wrong value could change
 * any key again. So all partitions first refuse such actions, and replay those that they have.
 */
final class Sealing {
  private final Repair repair;
  private final RepairStore repairStore;
  private final Reports reports;
  private LiveBacklog backlog = new LiveBacklog();
  private long round;
  private long approvalClock;
  private boolean drafted;
  private boolean sealed;

  Sealing(Repair repair, RepairStore repairStore, Reports reports) {
    this.repair = repair;
    this.repairStore = repairStore;
    this.reports = reports;
  }

  /** See {@link Directive.Drive#seal}. */
  long seal() {
    if (!repair.phase().mayHavePublished()) {
      return Directive.Drive.PRIVATE;
    }
    return isFinal() ? Directive.Drive.FINAL : sealed ? round : Directive.Drive.UNSEALED;
  }

  private boolean isFinal() {
    return repair.finalEpoch == repair.epoch();
  }

  /** Whether all is drafted that came before the approval. */
  boolean isDrafted() {
    return drafted;
  }

  /**
   * At rest under a seal, all that has run is final. So no key waits for the clock of a partition
   * that has gone down since.
   */
  Position frontier() {
    return isFinal() ? Position.before(repair.finalClock + 1) : Position.START;
  }

  /** The repair has been approved by now. */
  void begin() {
    approvalClock = approvalClock == 0 ? reports.furthestClock() : approvalClock;
  }

  /** Nothing can become final in an outage, so no write is to wait for that. */
  void lift() {
    sealed = false;
    backlog = new LiveBacklog();
  }

  /** Takes the next step, if the reports allow. */
  void advance(Position frontier, Set<Integer> bystanders, FenceWidth fences, long now) {
    backlog.observe(frontier, reports.furthestClock());
    // While partitions take turns to be down, the frontier cannot reach the present.
    boolean isNear =
        fences.isTakingTurns() ? frontier.clock() > approvalClock : backlog.isReplayed();
    drafted |= isNear || backlog.isReached();
    // Behind a wide fence, writes wait already.
    if (!sealed && isNear && (fences.isWide() || isStaged(bystanders))) {
      sealed = true;
      round = Math.max(round + 1, now);
    }
    if (sealed && !isFinal() && isAtRest(bystanders)) {
      repair.finalEpoch = repair.epoch();
      repair.finalClock = reports.furthestClock();
      repairStore.save(repair);
    }
  }

  /** Otherwise writes to a large key would wait for all of its entries. */
  private boolean isStaged(Set<Integer> bystanders) {
    return reports.partitions().stream()
        .filter(it -> !bystanders.contains(it))
        .map(it -> reports.of(it, repair.epoch()))
        .allMatch(it -> it != null && (it.isIdle() || !it.staging()));
  }

  private boolean isAtRest(Set<Integer> bystanders) {
    return Frontier.isAtRest(
        bystanders, reports, repair, (_, it) -> it.isIdle() || it.restsUnder() == round);
  }
}
