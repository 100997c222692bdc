package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Begins and drops repairs' attempts, and gives them their turns to publish. */
final class Attempts {
  private final RepairStore repairStore;
  private final EpochNumbers epochs;

  Attempts(RepairStore repairStore) {
    this.repairStore = repairStore;
    epochs = new EpochNumbers(repairStore);
  }

  /** Begins an attempt, unless it has one. */
  void draft(Repair repair) {
    if (repair.attempt == null) {
      begin(repair, epochs.newAttempt(repair));
    }
  }

  /** Begins an attempt that may overtake another, unless it has one or there is no room. */
  void draftBeside(Repair repair, Repair ahead) {
    Repair.Attempt attempt = repair.attempt == null ? epochs.newAttemptBeside(ahead) : null;
    if (attempt != null) {
      begin(repair, attempt);
    }
  }

  private void begin(Repair repair, Repair.Attempt attempt) {
    repair.attempt = attempt;
    if (!repair.phase().mayHavePublished()) {
      repair.withheldBefore = new Relapses(repairStore).withheld();
    }
    repairStore.save(repair);
  }

  /** Drops the attempt of one that has published nothing, and its turn with it. */
  void redraft(Repair repair) {
    if (repair.phase().isApplying()) {
      repair.moveTo(Phase.QUEUED);
    }
    repair.attempt = null;
    repair.order = 0;
    new RepairRange(repairStore).noteExpiry(repair, repairStore.deltaOf(repair));
    repairStore.save(repair);
  }

  /** It has ended in a history that is lost. */
  void forget(Repair repair) {
    repair.attempt = null;
    repair.withheldBefore = null;
  }

  /** An overtaker that publishes counts as the earlier repair. */
  void swapTurns(Repair overtaker, Repair ahead) {
    long later = overtaker.order;
    overtaker.order = ahead.order;
    ahead.order = later;
    repairStore.save(ahead);
  }

  void keepDrafts(Predicate<Repair> kept) {
    repairStore.openInHand().stream()
        .filter(each -> each.attempt != null && !kept.test(each))
        .forEach(this::redraft);
  }

  /** Gives a queued repair its turn. */
  void start(Repair repair) {
    draft(repair);
    repair.order = ++repairStore.amend().lastOrder;
    repairStore.move(repair, Phase.STARTING);
  }

  /** Call it in the step that lets a repair's attempt publish. */
  void frontierIssued(Repair repair) {
    if (!Objects.requireNonNull(repair.attempt).hasFrontier()) {
      publishIn(repair, new Repair.Attempt(repair.epoch(), true, repair.attempt.ahead()));
    }
  }

  /**
   * Has an approved one published in a new epoch, before all others, which have published nothing.
   */
  void publishAnew(Repair repair) {
    keepDrafts(repair::equals);
    Repair.Attempt attempt = epochs.newAttempt(repair);
    begin(repair, attempt);
    if (repair.phase() == Phase.QUEUED) {
      start(repair);
    }
    publishIn(repair, attempt);
  }

  private void publishIn(Repair repair, Repair.Attempt attempt) {
    if (repair.phase() == Phase.STARTING) {
      repair.moveTo(Phase.PUBLISHING);
    }
    repair.attempt = attempt;
    writeAhead(repair);
    repairStore.save(repair);
  }

  /**
   * No partition obeys a directive before it has the revocation log up to there. So any that
   * publishes a value can tell a coordinator that has lost the repair how it was to end.
   */
  void writeAhead(Repair repair) {
    RevocationLog revocations = repairStore.revocations();
    var changed = new ArrayList<PrincipalState>();
    for (PrincipalState after : repairStore.deltaOf(repair).after()) {
      PrincipalState state = repairStore.stateOf(after.principal());
      var pending = new PrincipalState.Pending(repair.id, repair.createdMicros, after.inForce());
      if (!after.inForce().equals(state.inForce()) && !pending.equals(state.pending())) {
        changed.add(state.expecting(pending));
      }
    }
    var patching = new RevocationLog.Patching(repair.id, repair.createdMicros, repair.patches());
    boolean isListed =
        (!patching.rulings().isEmpty() || needsAMark(repair))
            && !revocations.patchings().contains(patching);
    revocations.append(changed, isListed ? List.of(patching) : List.of());
    if (!changed.isEmpty() || isListed) {
      repair.pendingVersion = revocations.version();
    }
  }

  /**
   * Verdicts are too large for the log, so it only says that their repair has begun to publish.
   * Every leader keeps that in memory. So a lone decision, which is never a plan, goes without.
   */
  private static boolean needsAMark(Repair repair) {
    boolean isLoneDecision =
        repair.verdicts() == 1
            && repair.orders.stream().noneMatch(it -> it.command().equals("apply"));
    return repair.kind == Repair.Kind.ORDERED && repair.rulesOnActions() && !isLoneDecision;
  }
}
