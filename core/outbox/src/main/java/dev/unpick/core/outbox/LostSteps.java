package dev.unpick.core.outbox;

import java.util.Objects;

/**
 * Asks people about a step that has not left from here, but may have in a history that a resume or
 * a restore has lost. A step that is still wanted needs nobody if its receiver can tell: the {@link
 * Dispatcher} treats it like any attempt without an answer. What may have come after that step is
 * for {@link LostHoldings}.
 */
record LostSteps(Kinds kinds, Reconciler reconciler, Operations operations) {
  static final String UNSURE = "It may have left in what a resume or a restore has lost";

  private static final String RAN_BEFORE =
      "Its action may have run before, in what a resume or a restore has lost. It would have left"
          + " under another key. If that one has been taken back, or is to be, send this one";

  /** Asks whether an earlier run of a new effect's action has sent it. */
  void askIfSentBefore(Entry entry, long now) {
    entry.doubts.mayHaveRunBefore();
    reconciler.repeats.add(entry);
    if (entry.operation != null || kinds.of(entry) != null) {
      ask(entry, RAN_BEFORE, now);
    }
    reconciler.reconcile(entry, now);
  }

  private void ask(Entry entry, String why, long now) {
    Operation operation = entry.operation == null ? open(entry, now) : entry.operation;
    operation.doubt = Operation.MANY_DOUBTS;
    operation.park(Cause.OUTCOME_UNKNOWN, why);
  }

  private Operation open(Entry entry, long now) {
    Kinds.Declared declared = Objects.requireNonNull(kinds.of(entry));
    if (entry.held == null) {
      kinds.stamp(entry, declared);
    }
    return operations.open(declared, entry, now);
  }

  /** A repair is about to change an effect, and must not drop its steps as never taken. */
  void beforeChange(Entry entry, long now) {
    if (entry.doubts.unheard() == null || entry.isRight()) {
      return;
    }
    if (!entry.listings.isEmpty() || entry.stage() == Stage.IN_FLIGHT || kinds.of(entry) == null) {
      entry.doubts.turnedIf(true);
    } else if (entry.doubts.isUnsure()) {
      ask(entry, UNSURE, now);
    }
  }

  /**
   * A person says that the step which {@link Cause#MAYBE_SENT} shows was taken, but not under which
   * key. One that leaves something standing is opened under the key that it most likely had.
   */
  void recall(Entry entry, long now) {
    if (entry.held == null || operations.adjusts(entry)) {
      open(entry, now);
      entry.doubts.sentInLoss(true);
    }
  }

  /**
   * Whether a step must leave as a possible repeat, although its receiver lacks it. A service of
   * this cluster may have lost a posting that it ran, and what that run sent outside stands.
   */
  boolean staysInDoubt(Entry carrier) {
    return carrier.doubts.isUnsure()
        && reconciler.isPosting(carrier)
        && !carrier.hasOutgrown(Objects.requireNonNull(carrier.operation));
  }
}
