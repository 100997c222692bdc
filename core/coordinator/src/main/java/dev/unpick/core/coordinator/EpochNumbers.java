package dev.unpick.core.coordinator;

import dev.unpick.core.control.Epochs;
import dev.unpick.core.control.Overtaking;
import dev.unpick.model.history.Ruling;
import org.jspecify.annotations.Nullable;

/** Numbers attempts. An even epoch leaves a gap below it, for the odd ones that overtake it. */
record EpochNumbers(RepairStore repairStore) {
  private static final int FEW_ATTEMPTS = 16;
  private static final int MANY_ATTEMPTS = 2048;

  Repair.Attempt newAttempt(Repair repair) {
    CoordinatorState state = repairStore.amend();
    long gapEnd = Math.max(state.lastDone, state.lastOddEpoch()) + 2L * roomToOvertake(repair);
    state.begun(Epochs.nextEven(Math.max(state.lastEpoch, gapEnd)), 0);
    repair.attempts++;
    return new Repair.Attempt(state.lastEpoch, false, null);
  }

  /** There are a billion numbers, so neither follow-ups nor a forgotten plan may use up many. */
  static int roomToOvertake(Repair repair) {
    boolean mayBeLarge =
        !repair.rulingsOf(Ruling.OnPrincipal.class).isEmpty()
            || repair.verdicts() > Overtaking.MAX_ACTIONS;
    boolean forgotten = repair.phase() == Phase.PLAN && repair.attempts > FEW_ATTEMPTS;
    return mayBeLarge && !forgotten ? MANY_ATTEMPTS : FEW_ATTEMPTS;
  }

  /** Null if the gap is used up. */
  Repair.@Nullable Attempt newAttemptBeside(Repair ahead) {
    CoordinatorState state = repairStore.coordinatorState();
    long epoch = Epochs.nextOdd(Math.max(state.lastDone, state.lastOddEpoch()));
    if (epoch >= ahead.epoch()) {
      return null;
    }
    repairStore.amend().begun(0, epoch);
    return new Repair.Attempt(epoch, false, ahead.epoch());
  }
}
