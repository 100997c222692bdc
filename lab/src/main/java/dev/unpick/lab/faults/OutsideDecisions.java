package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Testbed;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Judges the outside effects that a fault run has left for a person. */
final class OutsideDecisions {
  private OutsideDecisions() {}

  /** Reports each outside effect that waits for a person without a reason that the run gave it. */
  static void judge(Inspector inspector, IntPredicate blackedOut, Logbook logbook) {
    for (DecisionGroup group : inspector.decisionGroups(DecisionFilter.OPEN)) {
      if (group.outside()) {
        Page.forEach(
            paging -> inspector.decisions(new DecisionFilter(null, group.id(), null), paging),
            decision -> {
              if (!isRightful(
                  group.cause(), Objects.requireNonNull(decision.effect()), blackedOut)) {
                logbook.violation(
                    Violation.NEEDLESS_DECISIONS, group.id() + ": " + decision.effect());
              }
            });
      }
    }
  }

  /**
   * The carrier deduplicates and can be asked, so its outcome stays unknown only if it refuses the
   * repeat of a request whose answer was lost, or if none of its partition's clocks ran.
   */
  private static boolean isRightful(String cause, OutsideEffect effect, IntPredicate blackedOut) {
    boolean booking = effect.kind().equals("booking");
    boolean collected = booking && Testbed.QUIRKS.isCollected(effect.reference());
    return switch (cause) {
      case "outcome-unknown" ->
          effect.kind().equals("mail")
              || collected
              || (blackedOut.test(effect.action().partition())
                  && effect.note().contains("have rebooted"));
      case "late" -> booking;
      case "refused" -> collected;
      default -> false;
    };
  }
}
