package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.sdk.EffectKind;

/**
 * After a restore. The cluster that was backed up went on working, and may have carried out any
 * operation that was due at the cut, or that a repair which was open then led to. Each of those
 * starts as if an attempt at it had got no answer. It has the key that it had there.
 */
final class LostAttempts {
  private static final String NOTE =
      "It may have been carried out after the backup that this cluster was restored from";

  /** The partition's clock, the last epoch, and the {@link SteadyClock}, as they were stored. */
  private record Cut(long clock, long epoch, long steadyMicros) {}

  private final Register<Cut> cut;
  private final Reconciler reconciler;
  private final Operations operations;

  LostAttempts(Staging staging, Reconciler reconciler, Operations operations) {
    cut = staging.register(Book.QUEUES, '@', Codec.json(Cut.class), new Cut(0, 0, 0));
    this.reconciler = reconciler;
    this.operations = operations;
  }

  void restored(long clock, long epoch, long steadyMicros) {
    cut.set(new Cut(clock, epoch, steadyMicros));
  }

  /** Whether the carrier's next attempt may not be the first, though nothing here says so. */
  boolean mayHaveLeft(Entry carrier) {
    if (carrier.position().clock() > cut.get().clock) {
      return false;
    }
    Operation operation = carrier.operation;
    boolean wasDue =
        operation == null
            ? carrier.epoch <= cut.get().epoch && carrier.stage != Stage.SETTLED
            : operation.startedMicros <= cut.get().steadyMicros && !operation.mayHaveArrived();
    if (!wasDue || carrier.stage == Stage.IN_FLIGHT || (operation == null && carrier.isRight())) {
      return false;
    }
    Cause cause = reconciler.causeOf(carrier);
    // A handler that receives an effect was restored to the same cut.
    return (cause == null || cause == Cause.UNREACHABLE)
        && reconciler.kindOrThrow(carrier).route() instanceof EffectKind.Outside;
  }

  /** Gives such a carrier an operation that is in doubt. The caller then files it. */
  void doubt(Entry carrier, long now) {
    Operation operation = carrier.operation;
    if (operation == null) {
      operation = operations.open(reconciler.kindOrThrow(carrier), carrier, now);
    }
    if (operation.cause == Cause.COMPENSATION_THREW) {
      return;
    }
    operation.doubt = Operation.MANY_DOUBTS;
    operation.firstSeenMicros = cut.get().steadyMicros;
    operation.note = NOTE;
    // Corrections may have been merged otherwise there, and then had another key.
    if (operation.cause != null || operation.step == Operation.Step.CORRECT) {
      operation.park(Cause.OUTCOME_UNKNOWN, NOTE);
    }
  }

  /** Before a later repair changes an effect, since it would drop it as never sent. */
  void beforeRevision(Entry entry, long epoch, long now) {
    if (entry.epoch != epoch) {
      Entry carrier = reconciler.carrierOf(entry);
      if (mayHaveLeft(carrier)) {
        doubt(carrier, now);
        reconciler.reconcile(carrier, now);
      }
    }
  }
}
