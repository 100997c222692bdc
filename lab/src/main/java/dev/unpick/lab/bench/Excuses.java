package dev.unpick.lab.bench;

import dev.unpick.core.outbox.Cause;
import dev.unpick.lab.oracle.Oracle;
import dev.unpick.model.history.Run;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Counts the outside effects that may rightly wait for a person, so that parking excuses no other.
 */
final class Excuses implements Consumer<Oracle.Effect> {
  private static final String BOOKING = "booking";

  private long newBookings;
  private long collectedBookings;

  @Override
  public void accept(Oracle.Effect effect) {
    Run.Effect first = effect.first();
    Run.Effect right = effect.right();
    if (first == null && right != null && right.kind().equals(BOOKING)) {
      newBookings++;
    } else if (first != null
        && first.kind().equals(BOOKING)
        && !first.equals(right)
        && Testbed.QUIRKS.isCollected(first.reference())) {
      collectedBookings++;
    }
  }

  /** Only a mail that was in flight when its sender died can have an unknown outcome. */
  long needless(Map<Cause, Long> decisions, boolean processesWereKilled) {
    Map<Cause, Long> allowed =
        Map.of(
            Cause.LATE, newBookings,
            Cause.REFUSED, collectedBookings,
            Cause.OUTCOME_UNKNOWN, processesWereKilled ? Long.MAX_VALUE : 0);
    return decisions.entrySet().stream()
        .mapToLong(one -> Math.max(0, one.getValue() - allowed.getOrDefault(one.getKey(), 0L)))
        .sum();
  }
}
