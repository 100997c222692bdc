package dev.unpick.model.history;

import org.jspecify.annotations.Nullable;

/**
 * What one repair made of an action.
 *
 * @param offered the input that its client or parent gives it; null if its parent withdrew it
 * @param verdicts all that has been ordered about it. {@link Revised#verdicts} says by which
 *     repairs
 * @param run what now counts. Under a doubt, that is its kept run's results, with the input and the
 *     reads of the replay
 * @param wouldSucceed whether a request that stays refused would have succeeded
 * @param trigger the first difference that brought it into the repair
 * @param replacesWithheld whether the revision before it was still withheld, so that no receiver
 *     was ever allowed to get those results
 */
public record Revision(
    long repair,
    @Nullable String offered,
    VerdictLog verdicts,
    Run run,
    @Nullable Doubt doubt,
    boolean wouldSucceed,
    Trigger trigger,
    boolean replacesWithheld) {

  /** A run that no repair has judged, or not as it is here. */
  public static Revision of(long repair, @Nullable String offered, VerdictLog verdicts, Run run) {
    return new Revision(repair, offered, verdicts, run, null, false, new Trigger.Ruled(), false);
  }

  public boolean awaitsDecision() {
    return doubt != null && !doubt.kept();
  }

  /** See {@link Doubt#held}. */
  public boolean isHeld() {
    return doubt != null && doubt.held();
  }

  /** Whether it goes back to a wrong value if an operator accepts that. */
  public boolean relapses() {
    return isHeld() && awaitsDecision();
  }

  public boolean awaitsCode() {
    return doubt != null && !doubt.kept() && doubt.cause() == Doubt.Cause.HANDLER_MISSING;
  }

  /** Whether it is a failed call that nobody is asked about, as 0.3.0's repairs left them. */
  public boolean failsUnasked(Action action) {
    return doubt == null && action.failsUnseen(run);
  }

  public Status status() {
    if (awaitsDecision()) {
      return Status.AWAITING_DECISION;
    }
    if (run.isCancelled()) {
      return Status.UNDONE;
    }
    return doubt == null ? Status.RE_EXECUTED : Status.KEPT;
  }

  /** Whether it only asks about a row that it brings back. Its run is then a real one. */
  public boolean restoresIncompleteRow() {
    return doubt != null && doubt.cause() == Doubt.Cause.ROW_INCOMPLETE;
  }

  /** The same, as what a repair makes of a call that it moves. */
  public Revision movedBy(long other, boolean whileWithheld) {
    return new Revision(
        other, offered, verdicts, run, doubt, wouldSucceed, new Trigger.Amended(), whileWithheld);
  }

  /** Whether its results are those of a replay on the right values, and not of a kept run. */
  public boolean isExecuted() {
    return !run.isCancelled()
        && (doubt == null
            || restoresIncompleteRow()
            || (doubt.cause().isAside() && doubt.beneath() == null)
            || doubt.cause() == Doubt.Cause.FIXED_BY_HAND);
  }

  /** Whether it is cancelled, and its doubt only notes what to ask if it comes back. */
  public boolean isDormant() {
    return run.isCancelled() && doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }

  public Revision withDoubt(@Nullable Doubt other) {
    return new Revision(
        repair, offered, verdicts, run, other, wouldSucceed, trigger, replacesWithheld);
  }

  public Revision with(Run other) {
    return new Revision(
        repair, offered, verdicts, other, doubt, wouldSucceed, trigger, replacesWithheld);
  }
}
