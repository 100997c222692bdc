package dev.unpick.lab.bench;

import dev.unpick.core.outbox.Cause;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Run;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Counts the outside effects that may rightly wait for a person, so that parking excuses no other.
 */
final class Excuses implements Consumer<Oracle.Effect> {
  private final Catalog catalog;
  private final Map<Cause, Long> allowed = new EnumMap<>(Cause.class);

  Excuses(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public void accept(Oracle.Effect effect) {
    Run.Effect first = effect.first();
    Run.Effect right = effect.right();
    if (first == null) {
      if (right != null && kind(effect, right).isTooLate(ChronoUnit.FOREVER.getDuration())) {
        allow(Cause.LATE);
      }
    } else if (!first.equals(right)) {
      Compensation<?> compensation = kind(effect, first).compensation();
      if (compensation instanceof Compensation.None) {
        allow(Cause.NO_COMPENSATION);
      } else if (compensation instanceof Compensation.Voiding
          && Testbed.QUIRKS.isCollected(first.reference())) {
        allow(Cause.REFUSED);
      }
    }
  }

  /** Only a mail that was in flight when its sender died can have an unknown outcome. */
  long needless(Map<Cause, Long> decisions, boolean processesWereKilled) {
    return decisions.entrySet().stream()
        .filter(one -> one.getKey() != Cause.OUTCOME_UNKNOWN || !processesWereKilled)
        .mapToLong(one -> Math.max(0, one.getValue() - allowed.getOrDefault(one.getKey(), 0L)))
        .sum();
  }

  private void allow(Cause cause) {
    allowed.merge(cause, 1L, Long::sum);
  }

  private EffectKind<?> kind(Oracle.Effect effect, Run.Effect request) {
    return Objects.requireNonNull(
        catalog.ofPartition(effect.id().action().partition()).effect(request.kind()));
  }
}
