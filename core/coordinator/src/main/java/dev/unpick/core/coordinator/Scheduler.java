package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says whose turn it is: approved repairs publish in order, and plans are drafted in between.
 * {@link Overtakers} sees to those that need not wait.
 */
final class Scheduler {
  /** Large follow-ups come a page at a time, so they cannot wait through a turn together. */
  private static final int PAGES_PER_TURN = 8;

  private final RepairStore repairStore;
  private final SecondApproval second;
  private final PlanSlots slots;
  private final Register<PlansTurn> plansTurn;

  /** For an upgrade. All are then only drafted, which holds their outside effects. */
  private final BooleanSupplier isHeld;

  Scheduler(
      Staging staging,
      RepairStore repairStore,
      SecondApproval second,
      PlanSlots slots,
      BooleanSupplier isHeld) {
    this.isHeld = isHeld;
    this.slots = slots;
    this.second = second;
    this.repairStore = repairStore;
    plansTurn =
        staging.register(
            Spaces.META, Tables.Meta.PLANS_TURN, Codec.json(PlansTurn.class), new PlansTurn());
  }

  /**
   * Starts the next approved repair, which outdates every other draft, or else drafts the plans.
   */
  void run() {
    Repair next = repairStore.applying();
    boolean rests = next != null && next.phase() == Phase.QUEUED && isHeld.getAsBoolean();
    if (next == null || rests || isPlansTurn()) {
      if (next != null && rests) {
        repairStore.attempts().draft(next);
      }
      List<Repair> plans = plans();
      plans.forEach(repairStore.attempts()::draft);
      repairStore.attempts().keepDrafts(repair -> repair.equals(next) || plans.contains(repair));
    } else if (repairStore.mayHaveOutgrown(next) || second.mustSize(next)) {
      repairStore.attempts().draft(next);
    } else if (next.phase() == Phase.QUEUED) {
      repairStore.attempts().keepDrafts(next::equals);
      repairStore.attempts().start(next);
      if (!wholePlans().isEmpty()) {
        plansTurn.get().overtaken();
        plansTurn.set(plansTurn.get());
      }
    }
  }

  /** Whether the next repair is only being drafted, to be compared with what was approved. */
  boolean isChecking(Repair next) {
    return !isPlansTurn() && repairStore.mayHaveOutgrown(next);
  }

  /** Ends the plans' turn once they have been ready for a moment, or have had their time. */
  void timePlans(Predicate<Repair> isReady, long now) {
    if (isPlansTurn()) {
      List<Repair> plans = wholePlans();
      long lastWaiting = repairStore.coordinatorState().lastOrder + repairStore.approved().size();
      if (plansTurn
          .get()
          .advance(!plans.isEmpty(), plans.stream().allMatch(isReady), lastWaiting, now)) {
        plansTurn.set(plansTurn.get());
      }
    }
  }

  private boolean isPlansTurn() {
    Repair next = repairStore.applying();
    CoordinatorState state = repairStore.coordinatorState();
    boolean isNextPage =
        next != null && isFollowUp(next) && isFollowUp(repairStore.find(next.id - 1));
    return (next == null || next.phase() == Phase.QUEUED)
        && plansTurn.get().precedes(state.lastOrder + 1 - (isNextPage ? PAGES_PER_TURN : 0));
  }

  private static boolean isFollowUp(@Nullable Repair repair) {
    return repair != null && repair.kind == Repair.Kind.FOLLOW_UP;
  }

  /** The unapproved repairs that are drafted whenever none is publishing. */
  private List<Repair> plans() {
    return slots.choose(_ -> true);
  }

  /** No repair waits for a plan that lacks some of its amendments, since that cannot get ready. */
  private List<Repair> wholePlans() {
    return plans().stream().filter(it -> !it.incomplete).toList();
  }
}
