package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.Objects;
import java.util.Optional;

/**
 * Asks people about steps that have not left from here, but may have in a history that a resume or
 * a restore has lost. A step that is still wanted needs nobody if its receiver can tell: the {@link
 * Dispatcher} treats it like any attempt without an answer.
 */
record LostSteps(Kinds kinds, Reconciler reconciler, Operations operations) {
  static final String UNSURE = "It may have left in what a resume or a restore has lost";

  private static final String RAN_BEFORE =
      "Its action may have run before, in what a resume or a restore has lost. It would have left"
          + " under another key. If that one has been taken back, or is to be, send this one";

  /** Too long ago for any receiver to remember a key. */
  static final long ANY_TIME = 1;

  /** Asks whether an earlier run of a new effect's action has sent it. */
  void askIfSentBefore(Entry entry, long now) {
    entry.unsureSinceMicros = ANY_TIME;
    doubt(entry, RAN_BEFORE, now);
    operations.presumeKey(entry);
    reconciler.reconcile(entry, now);
  }

  /** Asks whether an effect's next step has been carried out. */
  private void ask(Entry entry, String why, long now) {
    Entry carrier = reconciler.carrierOf(entry);
    carrier.unsureSinceMicros = carrier.isUnsure() ? carrier.unsureSinceMicros : ANY_TIME;
    doubt(carrier, why, now);
    reconciler.reconcile(carrier, now);
  }

  private void doubt(Entry carrier, String why, long now) {
    Operation operation = carrier.operation;
    if (operation == null) {
      Kinds.Declared declared = Objects.requireNonNull(kinds.of(carrier));
      if (carrier.held == null) {
        kinds.stamp(carrier, declared);
      }
      operation = operations.open(declared, carrier, now);
    }
    operation.doubt = Operation.MANY_DOUBTS;
    operation.park(Cause.OUTCOME_UNKNOWN, why);
  }

  /** A repair is about to change an effect, and must not drop its steps as never taken. */
  void beforeChange(Entry entry, long now) {
    if (isAskedIfSent(entry)) {
      entry.question = null;
    } else if (!entry.isUnsure()) {
      return;
    }
    if (entry.operation != null && !reconciler.carrierOf(entry).isUnderWay()) {
      ask(entry, UNSURE, now);
    }
    entry.unsureSinceMicros = 0;
    entry.detours = Entry.plus(entry.detours, Optional.ofNullable(entry.wanted));
    goOn(entry, now);
  }

  /**
   * Opens the next step of an entry's detours as a question, under the key that it may have had.
   * The caller reconciles the entry.
   */
  void goOn(Entry entry, long now) {
    Run.Effect wanted = entry.wanted;
    while (entry.operation == null && !entry.detours.isEmpty()) {
      entry.wanted = entry.detours.getFirst().orElse(null);
      if (mayHaveActed(entry)) {
        doubt(entry, UNSURE, now);
      } else {
        entry.endDetour();
      }
    }
    entry.wanted = wanted;
  }

  /**
   * A person says that an effect's step was taken. If that was in a lost history, its key is only
   * presumed, but for that of a surviving action's first send. A correction is named by nothing.
   */
  void recall(Entry entry, long now) {
    if (isAskedIfSent(entry) && (entry.held == null || !reconciler.isCorrected(entry))) {
      entry.unsureSinceMicros = ANY_TIME;
      doubt(entry, UNSURE, now);
    }
    Operation step = entry.operation;
    if (step != null && step.step == Operation.Step.SEND) {
      boolean isLost = entry.isUnsure() || !entry.detours.isEmpty();
      if (isLost && entry.inherited.containsKey(step.number)) {
        operations.presumeKey(entry);
      }
    }
  }

  /**
   * Whether a step must leave as a possible repeat, although its receiver lacks it. A service of
   * this cluster may have lost a posting that it ran, and what that run sent outside stands.
   */
  boolean staysInDoubt(Entry carrier) {
    return carrier.isUnsure()
        && reconciler.isPosting(carrier)
        && reconciler.groupOf(carrier).stream()
            .allMatch(
                it ->
                    it.detours.isEmpty() && it.operation != null && !it.hasOutgrown(it.operation));
  }

  /** If a step that was needed was not taken, none after it was. */
  void calledLost(Entry entry) {
    Run.Effect wanted = entry.wanted;
    boolean isDetour = !entry.detours.isEmpty();
    entry.wanted = isDetour ? entry.detours.getFirst().orElse(null) : wanted;
    boolean wasNeeded = !entry.hasOutgrown(Objects.requireNonNull(entry.operation));
    entry.wanted = wanted;
    if (wasNeeded && isDetour) {
      entry.endDetour();
    } else if (wasNeeded) {
      entry.unsureSinceMicros = 0;
    }
  }

  private boolean isAskedIfSent(Entry entry) {
    return entry.question == Cause.MAYBE_SENT
        && entry.operation == null
        && entry.stage == Stage.PARKED
        && reconciler.causeOf(entry) == Cause.MAYBE_SENT;
  }

  private boolean mayHaveActed(Entry entry) {
    Kinds.Declared declared = entry.isRight() ? null : kinds.of(entry);
    return declared != null
        && (entry.held == null || !(declared.compensation() instanceof Compensation.None));
  }
}
