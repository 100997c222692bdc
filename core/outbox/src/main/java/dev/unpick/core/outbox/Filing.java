package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.model.attach.Attached;
import java.util.List;

/** Saves an entry with all that follows from its stage: queue, statuses, counts and result. */
record Filing(
    OutboxStore store,
    Listings listings,
    Results results,
    LeftEffects leftEffects,
    CausedEffects causedEffects,
    Reconciler reconciler) {
  /** A voided effect's result stops waiting for its rebooking once that has failed this often. */
  private static final int MAX_AWAITED_FAILURES = 6;

  void file(Entry entry, Stage stage, int lane, Entry carrier) {
    Operation operation = carrier.operation;
    Stage before = entry.stage();
    if (!entry.plans.isEmpty() || !entry.listings.isEmpty()) {
      store.refiled.add(entry.position());
    }
    store.queues.file(entry, stage, lane, operation == null ? 0 : operation.dueMicros);
    boolean moving = stage != Stage.SETTLED && stage != Stage.PARKED;
    boolean needsCorrection =
        moving && operation == null && !entry.isRight() && reconciler.isCorrected(entry);
    store.queues.gather(entry, needsCorrection ? entry.addressee() : null);
    listings.update(entry);
    reconciler.holds.filed(entry, before);
    if (!reconciler.isErased(entry)) {
      leftEffects.tell(entry);
    }
    causedEffects.filed(entry, before);
    reconciler.replacedEffects.filed(entry);
    boolean unanswered =
        moving
            && stage != Stage.WITHHELD
            && stage != Stage.BEHIND
            && stage != Stage.WAITING
            && (!entry.listings.isEmpty() || mendsADatabase(entry))
            && (operation == null || !operation.pending);
    boolean imminent =
        unanswered
            && (stage.isInLane()
                || stage == Stage.DELAYED
                || stage == Stage.AWAITING_GRANT
                || stage == Stage.AWAITING_TWINS
                || stage == Stage.AWAITING_REVIEW)
            && (operation == null || operation.failures < MAX_AWAITED_FAILURES);
    boolean awaited = false;
    boolean slow = false;
    if (results.concerns(entry) && !reconciler.stages.holdsItsResult(entry)) {
      // While a rebooking follows a void, the result waits, so that it changes only once.
      // Once a receiver has put it off, only its own repair's corrections wait, and not for long.
      boolean isPutOff = operation != null && operation.failures > 0;
      awaited = imminent ? !isPutOff : !results.align(entry);
      slow = moving && stage != Stage.WITHHELD && !entry.listings.isEmpty() && mayEndSoon(entry);
    }
    store.queues.countSlow(entry, slow ? entry.listings.getLast().repair() : 0);
    boolean posts =
        imminent && (operation != null || !entry.isRight()) && reconciler.isPosting(entry);
    store.queues.count(entry, unanswered || awaited, awaited || posts);
    if (!awaited && !results.keepsAnswer(entry)) {
      entry.answer = "";
    }
    if (stage == Stage.SETTLED) {
      entry.doubts.settleStep();
      // A later repair may bring back what has been dropped, before its plans are drafted again.
      entry.plans = entry.held == null && !entry.listings.isEmpty() ? entry.plans : List.of();
    }
    if (stage == Stage.SETTLED || (stage == Stage.PARKED && !Permits.hasBegun(entry))) {
      reconciler.permits.end(entry);
    }
    entry.implied =
        stage == Stage.SETTLED
            && entry.listings.isEmpty()
            && entry.inherited.isEmpty()
            && entry.words.decisions().isEmpty()
            && entry.doubts.unheard() != Unheard.ANY_KEY
            && !Results.isYetToRun(entry);
    store.save(entry);
  }

  /** Live work there has an effect only where it has read what a repair has yet to undo. */
  private static boolean mendsADatabase(Entry entry) {
    return entry.wanted != null && entry.wanted.kind().equals(Attached.EFFECT);
  }

  private static boolean mayEndSoon(Entry entry) {
    Operation operation = entry.operation;
    if (operation == null || operation.failures == 0) {
      return false;
    }
    return entry.stage() == Stage.IN_FLIGHT
        ? entry.place.isSlow()
        : operation.dueMicros - operation.startedMicros < Settings.RESULT_PATIENCE_MICROS;
  }
}
