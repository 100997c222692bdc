package dev.unpick.core.coordinator;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.loss.LeaderTerms;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Brings the coordinator's books up to what one partition has from a history that is lost. Each
 * lost repair gets a record that says so, which is how an operator learns of it.
 */
final class LostOrders {

  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick",
          "The coordinator lost this repair's record in a resume or a restore. Its work stands if"
              + " it had ended, and whom it had blocked stays blocked. Give its order again",
          "");

  private final RepairStore repairStore;
  private final long lastKeptRepair;
  private final Report report;
  private final Lineage.Footing footing;
  private final LostRevocations.Reading log;
  private final long now;
  private final List<Long> noted = new ArrayList<>();
  private final List<RevocationLog.Discard> discards = new ArrayList<>();
  private boolean recorded;
  private long judgedThrough;

  /** Withheld here, and approved or taken back in the lost history. */
  private final Set<Repair> letGo = new LinkedHashSet<>();

  LostOrders(
      RepairStore repairStore,
      long lastKeptRepair,
      Report report,
      Lineage.Footing footing,
      LostRevocations.Reading log,
      long now) {
    this.repairStore = repairStore;
    this.lastKeptRepair = lastKeptRepair;
    this.report = report;
    this.footing = footing;
    this.log = log;
    this.now = now;
  }

  /**
   * Call it first. A lost discarding stands, unless the repair has had an order or published since.
   */
  void takeOverDiscards() {
    Map<RevocationLog.Discard, Boolean> lost = log.discards();
    discards.addAll(repairStore.revocations().discards());
    discards.addAll(lost.keySet());
    lost.forEach(
        (discard, isOfThisSide) -> {
          Repair repair = repairStore.find(discard.repair());
          if (repair != null && isOf(repair, discard) && repair.phase().isOpen()) {
            note(repair);
            repairStore.save(repair);
            if (isOfThisSide && !hasOutlived(repair, discard)) {
              repairStore.discard(repair);
            }
          }
        });
  }

  private static boolean isOf(Repair repair, RevocationLog.Discard discard) {
    return discard.repair() == repair.id && discard.createdMicros() == repair.createdMicros;
  }

  private static boolean hasOutlived(Repair repair, RevocationLog.Discard discard) {
    return repair.isAutomatic() // Whatever waits for it is still here.
        || repair.phase().mayHavePublished()
        || repair.endedBefore
        || repair.orders.stream()
            .anyMatch(it -> !it.command().equals("lost") && it.atMicros() > discard.atMicros());
  }

  /**
   * No epoch that has begun there goes on, since its drafts may be of lost orders. Returns whether
   * one may have published something, which other partitions may lack.
   */
  boolean takeOverNumbers(LeaderTerms.Issued common) {
    Directive.Standing theirs = footing.standing();
    boolean wasPublishing = report.drafts().stream().anyMatch(Report.Progress::applying);
    boolean published =
        wasPublishing || theirs.lastDone() > repairStore.coordinatorState().lastDone;
    report.withheld().forEach(id -> keepWithheld(id, common));
    letGo.addAll(
        repairStore.active(
            it ->
                it.phase() == Phase.WITHHELD
                    && it.attempt != null
                    && it.id <= footing.obeyed().mark()
                    && it.epoch() < theirs.lastDone()
                    && !report.withheld().contains(it.id)));
    for (Repair repair : repairStore.open()) {
      if (repair.id <= footing.obeyed().mark()) {
        repair.mayHaveRunBefore = true;
        if (!theirs.openRepairs().contains(repair.id)) {
          note(repair); // It has ended there, or another with its number has.
        }
        repairStore.save(repair);
      }
    }
    for (Repair repair : repairStore.open()) {
      if (repair.attempt == null || !theirs.hasBegun(repair.epoch())) {
        continue;
      }
      boolean shared = !repair.overtakes() && repair.epoch() <= common.lastEpoch();
      Report.Progress draft = report.progress(repair.epoch());
      if (repair.phase().mayHavePublished()
          || (repair.phase().isApplying() && shared && (draft == null || draft.applying()))) {
        repairStore.attempts().frontierIssued(repair);
        published = true;
      } else {
        repairStore.attempts().redraft(repair);
      }
    }
    CoordinatorState coordinatorState = repairStore.amend();
    coordinatorState.begun(theirs.lastEpoch(), theirs.lastOddEpoch());
    if (theirs.lastDone() > coordinatorState.lastDone) {
      coordinatorState.done(theirs.lastDone(), true);
    }
    coordinatorState.released = Math.max(coordinatorState.released, theirs.released());
    coordinatorState.horizon = Math.max(coordinatorState.horizon, theirs.horizon());

    recordUpTo(footing.obeyed().mark());
    return published;
  }

  /** The revocation log has what it did. One that is approved here is published again. */
  private void countAsEnded(Repair repair) {
    note(repair);
    if (repair.phase() == Phase.PLAN && repair.rulesOnActions()) {
      repair.approved.allowNoMore();
      repairStore.approve(repair); // The log has no verdicts, and a partition may lack them.
    }
    if (repair.phase().isApproved()) {
      repair.endedBefore = true;
      repairStore.save(repair);
    } else {
      if (repair.phase() == Phase.DISCARDED) { // Its pages of verdicts are gone.
        repair.rulings.replaceAll(
            it ->
                it instanceof Ruling.Amend || it instanceof Ruling.Decide
                    ? new Ruling.Decide(0)
                    : it);
      }
      repairStore.attempts().forget(repair);
      repair.approved.allowNoMore();
      repairStore.endUnseen(repair, now);
    }
  }

  private void note(Repair repair) {
    if (!repair.orders.getLast().command().equals("lost")) {
      repair.record("lost", AUTHOR, now);
    }
    if (!noted.contains(repair.id)) {
      noted.add(repair.id);
    }
  }

  /** It had begun to publish, so the redo finishes it. */
  private void finish(LostRevocations.Cut cut) {
    recordUpTo(cut.repair());
    Repair repair = repairStore.findOrThrow(cut.repair());
    if (repair.createdMicros == cut.createdMicros() && !repair.phase().isPublished()) {
      repair.mayHaveRunBefore = true;
      countAsEnded(repair);
    } else {
      notePublished(repairStore, repair, now);
    }
  }

  /** Its limit may be lost, and its effects can no longer be counted, so a person must look. */
  private void keepWithheld(long id, LeaderTerms.Issued common) {
    Repair repair = repairStore.find(id);
    if (repair != null && repair.phase() == Phase.PLAN && id > common.lastRepair()) {
      return; // It may only have taken the number of the one that was approved.
    }
    if (repair != null && repair.phase() == Phase.DONE) {
      repairStore.move(repair, Phase.WITHHELD);
    } else if (repair != null && repair.phase().isOpen() && !repair.phase().isStopped()) {
      if (repair.phase() == Phase.PLAN) {
        repairStore.approve(repair);
      }
      repair.approved.allowNoMore();
      repairStore.hold(repair, Repair.Hold.UNCOUNTED);
      repairStore.save(repair);
    }
  }

  void takeOverRevocations(List<PrincipalState> changed, Set<LostRevocations.Cut> finished) {
    finished.forEach(this::finish);
    changed.forEach(state -> recordUpTo(state.lastRevokedBy()));
    if (!changed.isEmpty() && !recorded) {
      recordUpTo(
          repairStore.coordinatorState().lastRepair
              + 1); // New repairs have taken the lost ones' numbers.
    }
    for (Repair repair : repairStore.open()) {
      repairStore.recountBlock(repair);
      if (repair.phase().mayHavePublished()) {
        repairStore.attempts().writeAhead(repair);
        repairStore.save(repair);
      }
    }
    // It may have been stopped there, and its take-back be among those that are now finished.
    if (!finished.isEmpty()) {
      letGo.addAll(repairStore.active(it -> it.phase() == Phase.WITHHELD && isTakenBack(it)));
    }
  }

  /**
   * The revocation log shows whether a revocation or a patch still stands. Nothing shows it of a
   * verdict.
   */
  private boolean isTakenBack(Repair repair) {
    Set<String> revoked = repair.principalsOf(Ruling.Revoke.class);
    Set<String> reinstated = repair.principalsOf(Ruling.Reinstate.class);
    return (!revoked.isEmpty() && revokersOf(revoked).noneMatch(id -> id == repair.id))
        || revokersOf(reinstated).anyMatch(id -> id < repair.id)
        || repairStore.revocations().patchings().stream()
            .flatMap(it -> it.rulings().stream())
            .anyMatch(
                it ->
                    it instanceof Ruling.Unpatch end
                        && end.repair() == repair.id
                        && repair.rulings.contains(end.patch()));
  }

  private void noteLetGo(Repair repair) {
    if (!repair.orders.getLast().command().equals("lost")) {
      note(repair);
    }
    if (isTakenBack(repair)) {
      repair.moveTo(Phase.TAKING_BACK);
      repair.moveTo(Phase.STOPPED);
    }
    repairStore.save(repair);
  }

  /** A lost stop may have taken back the verdicts of a repair that has now been approved. */
  static void restoreVerdicts(RepairStore repairStore, Repair approved) {
    if (approved.phase() != Phase.DONE
        || approved.kind != Repair.Kind.ORDERED
        || approved.verdicts() == 0
        || approved.orders.stream().noneMatch(it -> it.command().equals("lost"))) {
      return;
    }
    RepairView.Order approval = approved.orders.getLast();
    Repair restoring =
        repairStore.create(
            Repair.Kind.FOLLOW_UP,
            Verdicts.recalls(approved, Ruling.Choice.RESTORE, _ -> true),
            new Control.Author(approval.principal(), approval.reason(), ""),
            approval.atMicros());
    repairStore.charge(restoring, approved);
    repairStore.approve(restoring);
  }

  /**
   * The first partition to tell of a lost repair may not have seen it publish. Another's log or
   * claim shows that it did, and nobody could approve a claim for a discarded one.
   */
  static void notePublished(RepairStore repairStore, Repair repair, long now) {
    if (repair.kind == Repair.Kind.LOST && repair.phase() == Phase.DISCARDED) {
      repairStore.endUnseen(repair, now);
    }
  }

  private LongStream revokersOf(Set<String> principals) {
    return principals.stream()
        .flatMap(name -> repairStore.stateOf(name).inForce().stream())
        .mapToLong(PrincipalState.InForce::repair);
  }

  /** Call it last. */
  void ask(List<PrincipalState> overruled) {
    letGo.forEach(this::noteLetGo);
    for (long id : noted) {
      String note = "The coordinator has lost the orders of repair " + id;
      repairStore.questions().add(LossQuestions.of(noted.getLast()), null, note, now);
    }
    for (PrincipalState state : overruled) {
      String note =
          state.principal()
              + " stays blocked or revoked, though a history that was given up had ended that";
      repairStore.questions().add(LossQuestions.of(noted.getLast()), null, note, now);
    }
  }

  /** Any partition of a roll call may be the one that saw a lost repair end. */
  private void recordUpTo(long lastRepair) {
    while (repairStore.coordinatorState().lastRepair < lastRepair) {
      recorded = true;
      noted.add(repairStore.standIn(AUTHOR, now).id);
    }
    for (long id = Math.max(lastKeptRepair, judgedThrough) + 1; id <= lastRepair; id++) {
      judge(repairStore.findOrThrow(id));
      judgedThrough = id;
    }
  }

  private void judge(Repair standIn) {
    boolean withheld = report.withheld().contains(standIn.id);
    if (withheld
        || (standIn.id <= footing.obeyed().mark()
            && !footing.standing().openRepairs().contains(standIn.id)
            && discards.stream().noneMatch(it -> it.repair() == standIn.id))) {
      notePublished(repairStore, standIn, now);
    }
    if (withheld && standIn.phase() == Phase.DONE) {
      repairStore.move(standIn, Phase.WITHHELD);
    }
  }
}
