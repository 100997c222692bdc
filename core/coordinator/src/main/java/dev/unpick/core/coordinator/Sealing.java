package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import java.util.Set;

/**
 * Decides when an attempt's keys may switch. Any live action that reads a wrong value could change
 * any key again. So all partitions first refuse such actions, and replay those that they have.
 *
 * <p>A report that one has done so is a promise, which holds until the seal is lifted. Both are
 * stored, so a partition need not be up when the last one comes to rest, and nor need this leader.
 */
final class Sealing {
  /**
   * How far one epoch has got.
   *
   * @param approvalClock no partition's clock was past this at the approval
   * @param isPastApproval the frontier has passed that
   * @param number of the last seal. No two have the same
   * @param losses how many the coordinator knew of then. A lost history may have lifted the seal
   */
  record Seal(
      long epoch,
      long approvalClock,
      boolean isPastApproval,
      long number,
      boolean holds,
      long losses) {
    static final Seal NONE = new Seal(0, 0, false, 0, false, 0);
    static final Codec<Seal> CODEC = Codec.json(Seal.class);

    Seal pastApproval() {
      return new Seal(epoch, approvalClock, true, number, holds, losses);
    }

    Seal next(long knownLosses, long now) {
      long next = Math.max(number + 1, now);
      return new Seal(epoch, approvalClock, isPastApproval, next, true, knownLosses);
    }

    Seal lifted() {
      return new Seal(epoch, approvalClock, isPastApproval, number, false, losses);
    }
  }

  private final Repair repair;
  private final RepairStore repairStore;
  private final Reports reports;
  private final Register<Seal> stored;
  private LiveBacklog backlog = new LiveBacklog();
  private boolean drafted;

  Sealing(Repair repair, RepairStore repairStore, Reports reports, Register<Seal> stored) {
    this.repair = repair;
    this.repairStore = repairStore;
    this.reports = reports;
    this.stored = stored;
  }

  /** See {@link Directive.Drive#seal}. */
  long seal() {
    if (!repair.phase().mayHavePublished()) {
      return Directive.Drive.PRIVATE;
    }
    if (isFinal()) {
      return Directive.Drive.FINAL;
    }
    return isPending() ? stored.get().number : Directive.Drive.UNSEALED;
  }

  boolean isFinal() {
    return !repair.finalBefore().equals(Position.START);
  }

  /** Whether a seal holds, and waits for some partition's promise. */
  boolean isPending() {
    Seal seal = stored.get();
    return seal.epoch == repair.epoch()
        && seal.holds
        && seal.losses == repairStore.coordinatorState().losses
        && !isFinal();
  }

  /** A seal's number is the time at which it began, unless a clock has gone back. */
  long sealedAt() {
    return stored.get().number;
  }

  boolean isPastApproval() {
    return stored.get().isPastApproval;
  }

  /** Whether all is drafted that came before the approval. */
  boolean isDrafted() {
    return drafted;
  }

  /** Call it in each step, once the repair has been approved. */
  void observe(Position frontier) {
    if (stored.get().epoch != repair.epoch() || stored.get().approvalClock == 0) {
      stored.set(new Seal(repair.epoch(), reports.furthestClock(), false, 0, false, 0));
    }
    Seal seal = stored.get();
    if (!seal.isPastApproval && seal.approvalClock != 0 && frontier.clock() > seal.approvalClock) {
      stored.set(seal.pastApproval());
    }
  }

  /** With every partition up, seals once the frontier is near the present. */
  void sealWhenNear(Position frontier, Set<Integer> bystanders, boolean isFenceWide, long now) {
    backlog.observe(frontier, reports);
    drafted |= backlog.isReached();
    // Behind a wide fence, writes wait already.
    if (backlog.isReplayed() && (isFenceWide || isStaged(bystanders))) {
      seal(now);
    }
  }

  /** While partitions take turns, the frontier cannot reach the present. */
  void sealForTurns(long now) {
    if (stored.get().isPastApproval) {
      drafted = true;
      seal(now);
    }
  }

  private void seal(long now) {
    if (!isPending() && !isFinal()) {
      stored.set(stored.get().next(repairStore.coordinatorState().losses, now));
    }
  }

  /** Nothing can become final for now, so no write is to wait for that. */
  void lift() {
    if (isPending()) {
      stored.set(stored.get().lifted());
    }
    backlog = new LiveBacklog();
  }

  /**
   * This is the commit point. At rest under a seal, all that has run is final, so no key waits for
   * the clock of a partition that has gone down since.
   */
  void finishIfAtRest(Set<Integer> bystanders) {
    if (isPending() && unrested(bystanders).isAtEnd()) {
      repair.cameToRest(reports.furthestClock());
      repairStore.save(repair);
    }
  }

  /** Its holders are the partitions whose promises the seal waits for. */
  Frontier unrested(Set<Integer> bystanders) {
    long number = stored.get().number;
    return Frontier.ofAll(
        bystanders,
        reports,
        repair,
        "has yet to come to rest under the seal",
        (_, it) -> it.isIdle() || it.restsUnder() == number);
  }

  /** Otherwise writes to a large key would wait for all of its entries. */
  private boolean isStaged(Set<Integer> bystanders) {
    return reports.partitions().stream()
        .filter(it -> !bystanders.contains(it))
        .map(it -> reports.of(it, repair.epoch()))
        .allMatch(it -> it != null && (it.isIdle() || !it.staging()));
  }
}
