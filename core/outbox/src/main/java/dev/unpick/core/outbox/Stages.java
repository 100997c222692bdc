package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.sdk.Compensation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an effect waits for, from what is wanted, what the receiver holds and the open
 * operation.
 */
final class Stages {
  /** A lost answer and a look-up that lags are bad luck. More suggests that it will fail again. */
  private static final int MAX_PASSING_FAILURES = 2;

  private final Reconciler reconciler;
  private final Kinds kinds;
  private final Results results;
  private final Rounds rounds;
  private final HandoverRecall recall;
  private final Register<Long> releasedEpoch;
  private final Register<List<Long>> awaitingResults;

  /** The repairs whose effects start nothing new. */
  List<Long> withheld = List.of();

  Stages(OutboxParts parts, Reconciler reconciler) {
    this.reconciler = reconciler;
    kinds = parts.kinds;
    results = parts.results;
    rounds = parts.rounds;
    recall = parts.recall;
    releasedEpoch = parts.releasedEpoch;
    awaitingResults = parts.awaitingResults;
  }

  Stage of(Entry entry, long now) {
    Operation operation = entry.operation;
    // What is in doubt never waits: it has to be settled while its key is still known.
    boolean mayWait = operation == null || !operation.mayHaveArrived();
    // One that is right may have been wrong after an earlier repair, whose round is still open.
    boolean mayHaveTwin = operation != null || !entry.isRight() || entry.listings.size() > 1;
    if (mayWait && mayHaveTwin && awaitsTwins(entry)) {
      return Stage.AWAITING_TWINS;
    }
    // Nothing looks at one that is with a person when its repair is let go.
    boolean isParked = operation != null && operation.cause != null;
    if (((mayWait || isParked) && holdsItsResult(entry))
        || (mayWait && mayBeRightOnlyForNow(entry))) {
      return Stage.WITHHELD;
    }
    if (operation == null
        && !entry.words.isLeft()
        && entry.isRight()
        && (results.awaitsCode(entry) || LostHoldings.isAsked(entry))) {
      return Stage.PARKED;
    }
    if (operation == null && entry.isRight()) {
      entry.words.dropPassingQuestion();
      return reconciler.replacedEffects.awaitsTaker(entry) ? Stage.WAITING : Stage.SETTLED;
    }
    if (operation == null && !entry.words.isLeft() && reconciler.isErased(entry)) {
      entry.words.leaveUnasked();
    }
    if (operation == null && entry.words.isLeft()) {
      return Stage.SETTLED;
    }
    if (awaitsOtherPostings(entry)) {
      return Stage.GATHERING;
    }
    if (causeOf(entry) != null) {
      return Stage.PARKED;
    }
    if (mayWait && reconciler.family.isBehind(entry)) {
      return Stage.BEHIND;
    }
    if (mayWait && isWithheld(entry)) {
      return Stage.WITHHELD;
    }
    if (mayWait && reconciler.loans.awaitsLender(entry)) {
      return Stage.AWAITING_TWINS;
    }
    // A hold can last for days, and a grant from before it would outlast changes to the approval.
    Holds.Hold hold = reconciler.holds.of(entry);
    if (hold == null && awaitsGrant(entry)) {
      return Stage.AWAITING_GRANT;
    }
    if (operation != null && operation.dueMicros > now) {
      return Stage.DELAYED;
    }
    if (entry.holder != 0) {
      return Stage.HELD;
    }
    if (operation == null && isGathering(entry)) {
      return Stage.GATHERING;
    }
    if (hold != null) {
      if (hold.stage() == Stage.PARKED) {
        entry.words.ask(Cause.TELLS_OF_LEFT);
        entry.words.remark(hold.reason());
      }
      return hold.stage();
    }
    if (operation != null && operation.failures > 0) {
      return operation.failures <= MAX_PASSING_FAILURES ? Stage.RETRYING : Stage.FAILING;
    }
    return entry.listings.isEmpty() ? Stage.READY : Stage.READY_FOR_REPAIR;
  }

  /** One that a person is asked about stays with them. Their word is what waits. */
  private boolean awaitsTwins(Entry entry) {
    return rounds.isOpen(entry.epoch)
        || (recall.isOpen()
            && !entry.listings.isEmpty()
            && !entry.words.isLeft()
            && causeOf(entry) == null);
  }

  /**
   * A repair's postings leave in no order, so a handler may refuse one only because another is yet
   * to come. It is tried again once they have all been answered, and only then goes to a person.
   */
  boolean mayPostAgain(Entry entry) {
    return isRefusedPosting(entry) && entry.epoch <= releasedEpoch.get();
  }

  private boolean awaitsOtherPostings(Entry entry) {
    return isRefusedPosting(entry)
        && entry.epoch > releasedEpoch.get()
        && entry.stage() != Stage.PARKED
        && !entry.words.isLeftAlone();
  }

  private boolean isRefusedPosting(Entry entry) {
    return entry.operation != null
        && entry.operation.cause == Cause.REFUSED
        && reconciler.isPosting(entry);
  }

  /** A move sends nothing, but its result's handler may, and no limit would count that. */
  boolean holdsItsResult(Entry entry) {
    return withheld.contains(entry.transfers.repair()) && results.isOutOfStep(entry);
  }

  /** Its last repair may yet be stopped, and no status that had closed could open again. */
  private boolean mayBeRightOnlyForNow(Entry entry) {
    int last = entry.listings.size() - 1;
    return last > 0 && entry.isRight() && entry.isUnsent(last, withheld);
  }

  boolean isWithheld(Entry entry) {
    return !withheld.isEmpty()
        && (entry.listings.stream().anyMatch(one -> one.isOpen() && withheld.contains(one.repair()))
            || entry.transfers.givers().stream()
                .anyMatch(giver -> withheld.contains(giver.repair()))
            || withheld.contains(entry.payer()));
  }

  /** A correction waits for all grants, so that none comes between a recipient's messages. */
  boolean awaitsGrant(Entry entry) {
    return !reconciler.permits.allows(entry)
        || (entry.operation == null
            && reconciler.permits.awaitsAnswer(withheld)
            && reconciler.isCorrected(entry));
  }

  /** Whether an effect that needs a correction may be part of one now. */
  boolean mayBeCorrected(Entry entry) {
    return !LostHoldings.isAsked(entry)
        && !reconciler.isErased(entry)
        && !reconciler.loans.isInDoubt(entry)
        && !isGathering(entry)
        && !awaitsTwins(entry)
        && !isWithheld(entry)
        && !reconciler.family.isBehind(entry)
        && reconciler.holds.of(entry) == null
        && reconciler.permits.allows(entry);
  }

  private boolean isGathering(Entry entry) {
    return (entry.epoch > releasedEpoch.get()
            || entry.listings.stream()
                .anyMatch(one -> one.isOpen() && awaitingResults.get().contains(one.repair())))
        && reconciler.kindOrThrow(entry).compensation() instanceof Compensation.Correction;
  }

  /** Why a carrier with work to do cannot go on without a person, if it cannot. */
  @Nullable Cause causeOf(Entry carrier) {
    if (carrier.words.isOldLeft()) {
      return Cause.REPLACES_LEFT;
    }
    if (carrier.operation != null && carrier.operation.cause != null) {
      return carrier.operation.cause;
    }
    Kinds.Declared declared = kinds.of(carrier);
    if (declared == null) {
      return Cause.KIND_MISSING;
    }
    boolean isFinal = carrier.held != null && declared.compensation() instanceof Compensation.None;
    if (!isFinal && !kinds.receiversInDoubt(carrier).isEmpty()) {
      return Cause.RECEIVER_UNKNOWN;
    }
    if (LostHoldings.isAsked(carrier) && (carrier.doubts.hadOtherGoal() || !isFinal)) {
      return carrier.doubts.hadOtherGoal() ? Cause.HOLDING_UNKNOWN : Cause.MAYBE_SENT;
    }
    boolean asksOtherwise =
        carrier.operation == null
            && carrier.words.question() != null
            && carrier.words.question() != Cause.LATE;
    if (!isFinal && !asksOtherwise && reconciler.lostHoldings.lacksKey(carrier)) {
      return Cause.KEY_UNKNOWN;
    }
    if (carrier.operation != null) {
      return isFinal && carrier.operation.step == Operation.Step.VOID && declared.isInside()
          ? Cause.NO_COMPENSATION
          : null;
    }
    if (isFinal) {
      return Cause.NO_COMPENSATION;
    }
    return carrier.held != null && carrier.words.question() == Cause.LATE
        ? null
        : carrier.words.question();
  }
}
