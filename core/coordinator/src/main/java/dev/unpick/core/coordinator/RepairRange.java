package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.history.Ruling;
import java.util.List;

/** How far back in history a repair reaches. */
record RepairRange(RepairStore repairStore) {
  /** A repair changes nothing before this clock value, in any of some partitions. */
  long earliestClock(Repair repair, List<Integer> partitions) {
    long earliest =
        repair.rulings.stream().allMatch(Ruling.Revoke.class::isInstance)
            ? repairStore.deltaOf(repair).changed().stream()
                .flatMap(each -> partitions.stream().map(each::earliestClock))
                .reduce(Math::min)
                .orElse(0L)
            : 0;
    return Math.max(earliest, repairStore.coordinatorState().horizon);
  }

  /** What it ends or brings back can change while it waits, so this is asked again at its end. */
  void noteExpiry(Repair repair, RevocationDelta delta) {
    long horizon = repairStore.coordinatorState().horizon;
    if (delta.changed().stream().anyMatch(revocation -> reachOf(revocation) < horizon)
        || (repair.earliestClock > 0 && repair.earliestClock < horizon)
        || repair.rulingsOf(Ruling.OnHandler.class).stream()
            .anyMatch(each -> each.patch().sinceMicros() < horizon)) {
      cutShort(repair);
    }
  }

  /** It would have reached into history that has expired. */
  void cutShort(Repair repair) {
    repair.expiredBeforeMicros = repairStore.coordinatorState().horizon;
  }

  static void begin(Repair repair) {
    repair.earliestClock = Long.MAX_VALUE;
  }

  static void cover(Repair repair, List<Ruling.Verdict> verdicts) {
    for (Ruling.Verdict verdict : verdicts) {
      repair.earliestClock = Math.min(repair.earliestClock, verdict.action().position().clock());
      repair.latestClock = Math.max(repair.latestClock, verdict.action().position().clock());
    }
  }

  /** For a repair that takes another's verdicts back. */
  static void takeOver(Repair reverse, Repair original, long expiredBefore) {
    reverse.expiredBeforeMicros = expiredBefore;
    reverse.earliestClock = Math.max(1, original.earliestClock);
    reverse.latestClock = original.latestClock;
  }

  /** Requests may have slipped in from a little before its principal was first blocked. */
  private long reachOf(Ruling.Revoke revocation) {
    PrincipalState state = repairStore.stateOf(revocation.principal());
    return Math.min(
        revocation.earliestMicros(),
        state.isBlocked() ? state.blockedMicros() - Timestamps.MAX_SKEW_MICROS : Long.MAX_VALUE);
  }
}
