package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What publishing a change to one effect would mean for its receiver. Changes nothing. */
record Forecast(Book book, Kinds kinds, Reconciler reconciler) {
  Tally.Outside of(
      EffectId id, Run.@Nullable Effect before, Run.@Nullable Effect after, boolean isLate) {
    Entry entry = book.find(id);
    Run.Effect held = entry == null || entry.implied ? before : entry.held;
    Operation operation = entry == null ? null : entry.operation;
    if (entry != null && operation != null) {
      Entry carrier = reconciler.carrierOf(entry);
      boolean inDoubt = Objects.requireNonNull(carrier.operation).mayHaveArrived();
      if (inDoubt && carrier.operation.cause != null) {
        return new Tally.Outside(0, 0, 0, 1);
      }
      held = inDoubt || carrier.stage == Stage.IN_FLIGHT ? operation.target : held;
    }
    if (Objects.equals(held, after)) {
      return new Tally.Outside(1, 0, 0, 0);
    }
    if (entry != null && (entry.isLeftAlone() || entry.isUnsure())) {
      return new Tally.Outside(0, 0, 0, 1);
    }
    if (held == null) {
      boolean late = before == null ? isLate : entry != null && entry.question != null;
      return late ? new Tally.Outside(0, 0, 0, 1) : new Tally.Outside(0, 1, 0, 0);
    }
    Entry holder = entry == null ? new Entry(id) : entry;
    Compensation<?> compensation = kinds.compensationOf(holder.holding(held));
    return compensation == null || compensation instanceof Compensation.None
        ? new Tally.Outside(0, 0, 0, 1)
        : new Tally.Outside(0, 0, 1, 0);
  }
}
