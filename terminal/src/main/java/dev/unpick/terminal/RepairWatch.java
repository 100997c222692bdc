package dev.unpick.terminal;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Follows a repair and shows its progress. Ending the command never ends the repair. */
public final class RepairWatch {
  private static final Duration POLL_GAP = Duration.ofMillis(50);

  private RepairWatch() {}

  /** Whether it has a whole plan to show, or is past that. */
  public static boolean isDrafted(RepairView repair) {
    return repair.state() != RepairView.State.WAITING
        && repair.state() != RepairView.State.DRAFTING;
  }

  /** Whether its stored values will go no further without an operator. */
  public static boolean isAtRest(RepairView repair) {
    return switch (repair.state()) {
      case WAITING, DRAFTING, APPLYING, STOPPING -> false;
      case NEEDS_APPROVAL -> repair.doneMicros() != 0;
      case PLANNED, DONE, DISCARDED, STOPPED -> true;
    };
  }

  /** Polls until the goal holds, and returns the repair as it then is. */
  public static RepairView until(
      Terminal terminal, Supplier<RepairView> source, Predicate<RepairView> goal)
      throws InterruptedException {
    while (true) {
      try {
        RepairView repair = source.get();
        if (goal.test(repair)) {
          return repair;
        }
        terminal.progress(RepairText.progress(repair));
      } catch (RefusedException refused) {
        if (!refused.problem().retryable()) {
          throw refused;
        }
        terminal.progress("waiting for the coordinator: " + refused.getMessage());
      }
      Thread.sleep(POLL_GAP);
    }
  }
}
