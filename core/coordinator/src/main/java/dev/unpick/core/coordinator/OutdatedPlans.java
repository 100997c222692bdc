package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ends the plans and the approvals that other repairs have made untrue. */
record OutdatedPlans(RepairStore repairStore) {
  /** Call it for each open repair in each step. */
  void review(Repair repair, @Nullable RepairProgress course, long now) {
    if (course == null
        || !(course.hasCaughtUp() || course.isReadable())
        || repair.epoch() < repairStore.coordinatorState().lastDone) {
      return;
    }
    if (!repair.phase().isApplying()) {
      noteDraft(repair, course.lastDraft());
    }
    RepairView.Draft approved = repair.approved.draft();
    if (approved == null) {
      return;
    }
    boolean awaitsAnother = repair.phase() == Phase.PLAN && !repair.approved.approvers().isEmpty();
    if (approved.after() == repairStore.coordinatorState().lastDone) {
      if (awaitsAnother || repair.phase() == Phase.QUEUED) {
        // Only live traffic has added to it. This is stored when the draft is dropped.
        repair.approved.cover(course.draft());
      }
    } else if (awaitsAnother || repairStore.mayHaveOutgrown(repair)) {
      compare(repair, course, now);
    }
  }

  /** What live traffic adds to a draft is stored when that is dropped. */
  private void noteDraft(Repair plan, LastDraft draft) {
    boolean isNew = !draft.continues(plan.lastDraft);
    plan.lastDraft = draft;
    if (isNew) {
      repairStore.save(plan);
    }
  }

  /** Call it in each step, after approvals have lapsed and before the next repair starts. */
  void discardContradicted(long now) {
    for (Repair repair : repairStore.inHand(OutdatedPlans::waitsToLetIn)) {
      if (repair.phase() == Phase.PLAN) {
        discardIfRevokedSince(repair, now);
      }
      for (Repair plan : repairStore.inHand(it -> it.phase() == Phase.PLAN && it.id < repair.id)) {
        if (repair.phase().isOpen()) {
          reconcile(plan, repair, now);
        }
      }
    }
  }

  private static boolean waitsToLetIn(Repair repair) {
    return repair.kind == Repair.Kind.ORDERED
        && repair.phase().successors().contains(Phase.DISCARDED)
        && letsIn(repair);
  }

  static boolean letsIn(Repair repair) {
    return !repair.rulings.isEmpty()
        && (repair.rulings.getFirst() instanceof Ruling.Reinstate
            || repair.rulings.getFirst() instanceof Ruling.Unblock);
  }

  /**
   * Nobody is let in whom a plan would revoke. That is refused when it is ordered, so the two meet
   * only once an approval has lapsed.
   */
  private void reconcile(Repair plan, Repair later, long now) {
    Set<String> revoked = plan.principalsOf(Ruling.Revoke.class);
    if (Collections.disjoint(revoked, later.principalsOf(Ruling.OnPrincipal.class))) {
      return;
    }
    if (later.phase().isApproved()
        && plan.verdicts() == 0
        && later.principalsOf(Ruling.Reinstate.class).containsAll(revoked)) {
      discard(plan, "Repair %d reinstates all whom it would revoke.".formatted(later.id), now);
    } else {
      discard(
          later,
          "Revocation %d is a plan again. Apply or discard it, and repeat this order."
              .formatted(plan.id),
          now);
    }
  }

  private void discard(Repair repair, String why, long now) {
    repair.record("discard", because(why), now);
    repairStore.discard(repair);
  }

  private void discardIfRevokedSince(Repair repair, long now) {
    for (Ruling.Reinstate ruling : repair.rulingsOf(Ruling.Reinstate.class)) {
      String principal = ruling.principal();
      long revokedBy = repairStore.stateOf(principal).lastRevokedBy();
      if (revokedBy > repair.id) {
        String why =
            "Repair %d has revoked %s since. Reinstate again if you mean to."
                .formatted(revokedBy, principal);
        discard(repair, why, now);
        return;
      }
    }
  }

  private void compare(Repair repair, RepairProgress course, long now) {
    RepairView.Draft draft = course.draft();
    if (draft.hasOutgrown(Objects.requireNonNull(repair.approved.draft()))) {
      boolean whole = course.hasCaughtUp();
      if (!whole && !(repair.equals(repairStore.applying()) && course.isInLongOutage(now))) {
        return;
      }
      String why =
          (whole
                  ? "Another repair has changed it."
                  : "Another repair may have changed it, and a service is down.")
              + " Read it, and apply it again.";
      repair.record("lapse", because(why), now);
      repair.approved.lapse();

      if (repair.phase() == Phase.QUEUED) {
        repairStore.move(repair, Phase.PLAN);
      }
    }
    repair.approved.cover(draft);
    repairStore.save(repair);
  }

  private static Control.Author because(String reason) {
    return new Control.Author("$unpick", reason, "");
  }
}
