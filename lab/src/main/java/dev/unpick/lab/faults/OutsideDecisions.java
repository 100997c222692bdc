package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Testbed;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Judges the outside effects that a fault run has left for a person. */
final class OutsideDecisions {
  private OutsideDecisions() {}

  /** Reports each outside effect that waits for a person without a reason that the run gave it. */
  static void judge(Inspector inspector, Predicate<OutsideEffect> rebooted, Logbook logbook) {
    for (DecisionGroup group : inspector.decisionGroups(DecisionFilter.OPEN)) {
      if (group.outside()) {
        Page.forEach(
            paging -> inspector.decisions(new DecisionFilter(null, group.id(), null), paging),
            decision -> {
              if (!isRightful(group.cause(), Objects.requireNonNull(decision.effect()), rebooted)) {
                logbook.violation(
                    Violation.NEEDLESS_DECISIONS, group.id() + ": " + decision.effect());
              }
            });
      }
    }
  }

  /** The effects that an action or a repair from before some time has yet to see delivered. */
  static Predicate<OutsideEffect> openSince(
      long micros, Inspector inspector, List<RepairView> repairs) {
    var listed = new HashSet<String>();
    for (RepairView repair : repairs) {
      if (repair.createdMicros() < micros) {
        for (Status open : List.of(Status.PENDING, Status.AWAITING_DECISION)) {
          var filter = new EffectFilter(null, null, open, false, false);
          Page.forEach(
              paging -> inspector.outside(repair.id(), filter, paging), it -> listed.add(it.id()));
        }
      }
    }
    return effect ->
        listed.contains(effect.id())
            || (effect.repair() == 0 && effect.action().position().clock() < micros);
  }

  /**
   * The carrier deduplicates and can be asked, so its outcome stays unknown only if it refuses the
   * repeat of a request whose answer was lost, or if none of its partition's clocks ran.
   */
  private static boolean isRightful(
      String cause, OutsideEffect effect, Predicate<OutsideEffect> rebooted) {
    boolean booking = effect.kind().equals("booking");
    boolean collected = booking && Testbed.QUIRKS.isCollected(effect.reference());
    return switch (cause) {
      case "outcome-unknown" ->
          effect.kind().equals("mail")
              || collected
              || (rebooted.test(effect) && effect.note().contains("have rebooted"));
      case "late" -> booking;
      case "refused" -> collected;
      default -> false;
    };
  }
}
