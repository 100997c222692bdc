package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import org.jspecify.annotations.Nullable;

/**
 * Makes a repair a plan again if it would bring back a value that an earlier one had put right. Its
 * first approval does not cover that, since a script or {@code --apply} gives it unread.
 */
record Relapses(RepairStore repairStore) {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick",
          "It would bring back values that had been put right. Answer its decisions, or apply it"
              + " again to accept those values.",
          "");

  private static final Control.Author NONE_LEFT =
      new Control.Author("$unpick", "It has no relapse left, so its approval holds again", "");

  /** Whether a repair can wait for a person: somebody has ordered it, and none of it is out. */
  static boolean canWait(Repair repair) {
    return repair.kind == Repair.Kind.ORDERED
        && !repair.phase().mayHavePublished()
        && repair.hold != Repair.Hold.UNCOUNTED
        && !repair.endedBefore;
  }

  /** Call it for each open repair in each step, before the next one gets its turn. */
  void review(Repair repair, @Nullable RepairProgress course, long now) {
    if (course == null || !canWait(repair) || !(course.hasCaughtUp() || course.outage() != null)) {
      return;
    }
    long count = course.unapprovedRelapses();
    if (repair.phase() == Phase.PLAN) {
      if (repair.askedRelapses != 0 && repair.askedRelapses != count && course.hasCaughtUp()) {
        repair.askedRelapses = count;
        repairStore.save(repair);
        if (count == 0 && repair.orders.getLast().reason().equals(AUTHOR.reason())) {
          repair.record("apply", NONE_LEFT, now);
          repairStore.approve(repair);
        }
      }
    } else if (count > 0 && (repair.overtakes() || repairStore.overtaker() == null)) {
      if (repair.phase() == Phase.STARTING) {
        repairStore.redraft(repair);
      }
      repair.askedRelapses = count;
      repair.hold = Repair.Hold.NONE;
      repair.record("lapse", AUTHOR, now);
      repairStore.move(repair, Phase.PLAN);
    }
  }
}
