package dev.unpick.model.history;

import org.jspecify.annotations.Nullable;

/**
 * What one repair made of an action.
 *
 * @param offered the input that its client or parent gives it; null if its parent withdrew it
 * @param verdict the decision about it that is in force
 * @param run what now counts. Under a doubt, that is the last real run's results, with the input
 *     and the reads of the replay
 * @param wouldSucceed whether a request that stays refused would have succeeded
 * @param trigger the first difference that brought it into the repair
 */
public record Revision(
    long repair,
    @Nullable String offered,
    Ruling.@Nullable Verdict verdict,
    Run run,
    @Nullable Doubt doubt,
    boolean wouldSucceed,
    Trigger trigger) {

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

  /** The same for a call that another repair has moved, and otherwise left as it was. */
  public Revision repeatedBy(long other) {
    return new Revision(other, offered, verdict, run, doubt, wouldSucceed, new Trigger.Amended());
  }

  public Revision withDoubt(@Nullable Doubt other) {
    return new Revision(repair, offered, verdict, run, other, wouldSucceed, trigger);
  }

  public Revision with(Run other) {
    return new Revision(repair, offered, verdict, other, doubt, wouldSucceed, trigger);
  }
}
