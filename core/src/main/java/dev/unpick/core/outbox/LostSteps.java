package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks people about steps that have not left from here, but may have in a history that a resume or
 * a restore has lost. A step that is still wanted needs nobody if its receiver can tell: the {@link
 * Dispatcher} treats it like any attempt without an answer.
 */
record LostSteps(Kinds kinds, Reconciler reconciler, Operations operations, Handovers handovers) {
  static final String UNSURE = "It may have left in what a resume or a restore has lost";

  /** Too long ago for any receiver to remember a key. */
  static final long ANY_TIME = 1;

  /** Asks whether an effect's next step has been carried out. */
  void ask(Entry entry, String why, long now) {
    Entry carrier = reconciler.carrierOf(entry);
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
  void beforeChange(Entry entry, long repair, long now) {
    if (isAskedIfSent(entry)) {
      entry.question = null;
    } else if (!entry.isUnsure()) {
      return;
    }
    boolean isCovered = askAboutSteps(entry, repair, now);
    entry.unsureSinceMicros = isCovered ? 0 : entry.unsureSinceMicros;
  }

  /** Asks whether an effect that is right was made something else, and then right again. */
  void askAboutDetour(Entry entry, Run.@Nullable Effect meanwhile, long repair, long now) {
    Run.Effect right = entry.wanted;
    int spares = entry.spares.size();
    entry.wanted = meanwhile;
    var _ = askAboutSteps(entry, repair, now);
    for (Entry spare : reconciler.family.offshootsOf(entry)) {
      if (entry.spares.indexOf(spare.id.name()) >= spares) {
        // Its void had the next number, and the send of the right one the number after that.
        entry.operations++;
        spare.unsureSinceMicros = ANY_TIME;
        reconciler.reconcile(spare, now);
      }
    }
    entry.wanted = right;
    entry.unsureSinceMicros = ANY_TIME;
    reconciler.reconcile(entry, now);
  }

  /** Returns whether the questions cover every step towards what is wanted. */
  private boolean askAboutSteps(Entry entry, long repair, long now) {
    Kinds.Declared declared = entry.isRight() && entry.operation == null ? null : kinds.of(entry);
    if (declared == null || !mayHaveActed(entry, declared)) {
      return true;
    }
    if (!reconciler.carrierOf(entry).isUnderWay()) {
      ask(entry, UNSURE, now);
    }
    Operation first = Objects.requireNonNull(entry.operation);
    if (Objects.equals(first.target, entry.wanted)) {
      return true;
    }
    boolean isCorrectedAgain = first.step == Operation.Step.CORRECT && first.target != null;
    if (entry.wanted != null && !isCorrectedAgain) {
      askAboutSend(entry, entry.wanted, repair, now);
    }
    return first.target == null;
  }

  /**
   * A person says that the step of a {@link Cause#MAYBE_SENT} question was taken. It gets the key
   * that it had then, which later steps have to name. A correction is named by nothing.
   */
  void recall(Entry entry, long now) {
    if (isAskedIfSent(entry) && (entry.held == null || !reconciler.isCorrected(entry))) {
      doubt(entry, UNSURE, now);
    }
  }

  private boolean isAskedIfSent(Entry entry) {
    return entry.question == Cause.MAYBE_SENT
        && entry.operation == null
        && entry.stage == Stage.PARKED
        && reconciler.causeOf(entry) == Cause.MAYBE_SENT;
  }

  private static boolean mayHaveActed(Entry entry, Kinds.Declared declared) {
    return entry.operation != null
        || entry.held == null
        || !(declared.compensation() instanceof Compensation.None);
  }

  /** The send that was to follow the open step becomes an effect of its own, under the same key. */
  private void askAboutSend(Entry entry, Run.Effect sent, long repair, long now) {
    var next = new Entry(entry.id);
    next.wanted = sent;
    next.listings = entry.listings;
    next.operations = entry.operations++;
    if (kinds.of(next) != null) {
      doubt(next, UNSURE, now);
      handovers.setAside(next, entry, "#unsure-" + next.operations, repair, now);
    }
  }
}
