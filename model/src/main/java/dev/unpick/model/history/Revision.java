package dev.unpick.model.history;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one repair made of an action.
 *
 * @param offered the input that its client or parent gives it; null if its parent withdrew it
 * @param verdicts all that has been ordered about it. {@link Revised#verdicts} says by which
 *     repairs
 * @param run what now counts. Under a doubt, that is the last real run's results, with the input
 *     and the reads of the replay
 * @param wouldSucceed whether a request that stays refused would have succeeded
 * @param trigger the first difference that brought it into the repair
 * @param voids the earlier repairs whose runs of it no longer count, since they are taken back
 * @param reworked what an earlier revision would have been without what this repair takes back, or
 *     with the code that it gives. It is of repair 0 if it stands for the first run
 */
public record Revision(
    long repair,
    @Nullable String offered,
    VerdictLog verdicts,
    Run run,
    @Nullable Doubt doubt,
    boolean wouldSucceed,
    Trigger trigger,
    List<Long> voids,
    @Nullable Revision reworked) {

  /** A run that no repair has judged, or not as it is here. */
  public static Revision of(long repair, @Nullable String offered, VerdictLog verdicts, Run run) {
    return new Revision(
        repair, offered, verdicts, run, null, false, new Trigger.Ruled(), List.of(), null);
  }

  public boolean awaitsDecision() {
    return doubt != null && !doubt.kept();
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
    return run.isCancelled() ? Status.UNDONE : Status.RE_EXECUTED;
  }

  /** Whether it only asks about a row that it brings back. Its run is then a real one. */
  public boolean restoresIncompleteRow() {
    return doubt != null && doubt.cause() == Doubt.Cause.ROW_INCOMPLETE;
  }

  /** The same, as what a repair makes of a call that it moves. */
  public Revision movedBy(long other) {
    return new Revision(
        other,
        offered,
        verdicts,
        run,
        doubt,
        wouldSucceed,
        new Trigger.Amended(),
        other == repair ? voids : List.of(),
        other == repair ? reworked : null);
  }

  /** Whether its handler really ran, so that its results are not those of an earlier run. */
  public boolean isExecuted() {
    return isPlainRun()
        || (!run.isCancelled() && doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND);
  }

  /** Whether its run is just what its handler read and did, whatever is asked about it. */
  boolean isPlainRun() {
    return !run.isCancelled()
        && (doubt == null || restoresIncompleteRow() || doubt.cause().isAside());
  }

  /** Whether it is cancelled, and its doubt only notes what to ask if it comes back. */
  public boolean isDormant() {
    return run.isCancelled() && doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND;
  }

  public Revision withDoubt(@Nullable Doubt other) {
    return new Revision(
        repair, offered, verdicts, run, other, wouldSucceed, trigger, voids, reworked);
  }

  public Revision with(Run other) {
    return new Revision(
        repair, offered, verdicts, other, doubt, wouldSucceed, trigger, voids, reworked);
  }

  /** With its own run changed, and the one that it has reworked. */
  public Revision withEach(UnaryOperator<Run> change) {
    Revision other = reworked == null ? null : reworked.withEach(change);
    return new Revision(
        repair, offered, verdicts, change.apply(run), doubt, wouldSucceed, trigger, voids, other);
  }
}
