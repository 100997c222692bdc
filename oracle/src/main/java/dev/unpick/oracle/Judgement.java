package dev.unpick.oracle;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import org.jspecify.annotations.Nullable;

/**
 * What the replay makes of one action.
 *
 * @param run the results that count
 * @param cause why it could not be replayed safely, if so
 * @param kept whether a decision to keep it holds
 * @param wouldSucceed for a request that stays refused; null if there is no telling
 * @param executed whether the run's reads are those of a real execution at this position
 * @param basis for an action in doubt, the run that its results come from
 * @param held whether that is an earlier revision's, since its kept run is a relapse
 * @param proven false if the record allows other judgements too, and this one is the engine's
 */
record Judgement(
    Run run,
    Doubt.@Nullable Cause cause,
    boolean kept,
    @Nullable Boolean wouldSucceed,
    boolean executed,
    @Nullable Run basis,
    boolean held,
    boolean proven) {
  static final Judgement CANCELLED = of(Run.CANCELLED);

  Judgement(
      Run run,
      Doubt.@Nullable Cause cause,
      boolean kept,
      @Nullable Boolean wouldSucceed,
      boolean executed) {
    this(run, cause, kept, wouldSucceed, executed, null, false, true);
  }

  static Judgement of(Run run) {
    return new Judgement(run, null, false, false, true);
  }

  /** With a question beside it, which leaves its results as they are. */
  Judgement asking(Doubt.Cause why, boolean isKept) {
    return new Judgement(run, why, isKept, wouldSucceed, executed, basis, false, proven);
  }

  Judgement onHold() {
    return new Judgement(run, cause, kept, wouldSucceed, executed, basis, true, proven);
  }

  Judgement unproven() {
    return new Judgement(run, cause, kept, wouldSucceed, executed, basis, held, false);
  }

  /** Whether the engine has these results, and holds the action just if this does. */
  boolean isClaimedIn(Revised recorded) {
    return held == recorded.standing().isHeld() && Runs.sameResults(run, recorded.current());
  }

  boolean awaitsDecision() {
    return cause != null && !kept;
  }
}
