package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends the plans and the approvals that other repairs have made untrue. */
record OutdatedPlans(RepairStore repairStore) {
  /** Call it for each open repair in each step. */
  void review(Repair repair, @Nullable RepairProgress course, long now) {
    if (repairStore.mayHaveOutgrown(repair) && course != null && course.hasCaughtUp()) {
      compare(repair, course.draft(), now);
    }
    if (repair.phase() == Phase.PLAN
        && repair.kind == Repair.Kind.ORDERED
        && repair.rulings.getFirst() instanceof Ruling.Reinstate) {
      discardIfRevokedSince(repair, now);
    }
  }

  private void discardIfRevokedSince(Repair repair, long now) {
    for (Ruling.Reinstate ruling : repair.rulingsOf(Ruling.Reinstate.class)) {
      String principal = ruling.principal();
      long revokedBy = repairStore.stateOf(principal).lastRevokedBy();
      if (revokedBy > repair.id) {
        String why =
            "Repair %d has revoked %s since. Reinstate again if you mean to."
                .formatted(revokedBy, principal);
        repair.record("discard", because(why), now);
        repairStore.discard(repair);
        return;
      }
    }
  }

  private void compare(Repair queued, RepairView.Draft draft, long now) {
    if (draft.hasOutgrown(Objects.requireNonNull(queued.approvedDraft))) {
      String why =
          "Another repair made it grow after it was approved. Read it, and apply it again.";
      queued.record("lapse", because(why), now);
      queued.approvedDraft = null;
      queued.approvers.clear();
      queued.outsideLimit = null;
      queued.moneyLimit = null;
      repairStore.move(queued, Phase.PLAN);
    } else {
      queued.approvedDraft = draft;
      repairStore.save(queued);
    }
  }

  private static Control.Author because(String reason) {
    return new Control.Author("$unpick", reason, "");
  }
}
