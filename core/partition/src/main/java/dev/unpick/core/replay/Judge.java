package dev.unpick.core.replay;

import dev.unpick.core.exec.Program;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one action becomes in a replay: cancelled, or what a {@link Rerun} makes of it. That
 * depends only on its record, its orders, its input and its reads, so an earlier outcome is reused
 * while those are the same. It changes nothing, so it can be suspended at any read and started
 * again.
 */
final class Judge {
  private final ReplayContext replayContext;
  private final Revision published;
  private final LogChange orders;
  private final DraftSource source;

  Judge(ReplayContext replayContext) {
    this.replayContext = replayContext;
    published = replayContext.published;
    orders = replayContext.orders;
    source = replayContext.source;
  }

  /** Null if the action stands as published. The earlier draft is returned if it still holds. */
  @Nullable Revision judge(@Nullable Revision drafted) {
    Revision outcome = weigh(drafted == null ? null : SideQuestions.plain(drafted));
    Revision standing = Objects.requireNonNullElse(outcome, published);
    Doubt doubt =
        standing.doubt() != null
            ? SideQuestions.beside(standing.doubt(), replayContext, standing.run())
            : SideQuestions.question(replayContext, standing.run());
    if (outcome != null) {
      return outcome.withDoubt(doubt);
    }
    return Objects.equals(doubt, replayContext.stored.standing().doubt())
        ? null
        : replayContext.revision(published.run(), doubt, published.wouldSucceed());
  }

  private @Nullable Revision weigh(@Nullable Revision drafted) {
    if (!isOfferedAs(published)) {
      replayContext.trigger = new Trigger.Amended();
    }
    Revision judged =
        replayContext.isCancelled() ? cancel() : reconsider(RestoredRows.plain(drafted));
    if (judged == null) {
      return null;
    }
    Revision outcome = RestoredRows.questioned(judged, replayContext);
    return replayContext.isRecoded()
            && orders.isNone()
            && Outcomes.areSame(replayContext.action, outcome, published)
        ? null
        : outcome;
  }

  private @Nullable Revision cancel() {
    Run cancelled = replayContext.action.isRefusedRequest() ? Run.CANCELLED_REFUSAL : Run.CANCELLED;
    boolean stands =
        published.run().isCancelled()
            && published.run().isCancelledRefusal() == cancelled.isCancelledRefusal();
    return stands && isOfferedAs(published) && orders.isNone()
        ? null
        : replayContext.revision(cancelled, null, false);
  }

  private @Nullable Revision reconsider(@Nullable Revision drafted) {
    if (publishedHolds()) {
      Doubt shown = published.doubt();
      if (orders.isNone()) {
        return null;
      }
      // A keep is for the results that were shown, also if an earlier release worked them out.
      if (shown != null && replayContext.ruled.keeps(shown.seen())) {
        return replayContext.revision(KeptWrites.kept(published.run()), shown.onceKept(), false);
      }
    }
    if (drafted == null || !holds(drafted)) {
      return new Rerun(replayContext).outcome();
    }
    // The difference that first brought it in may since have been drafted away.
    return replayContext.trigger instanceof Trigger.Read
            && !replayContext.trigger.equals(drafted.trigger())
        ? replayContext.revision(drafted.run(), drafted.doubt(), drafted.wouldSucceed())
        : drafted;
  }

  /** Whether nothing but keeps has changed since it was published. It notes a read that has. */
  private boolean publishedHolds() {
    if (published.run().isCancelled() || !isOfferedAs(published) || !orders.changesOnlyKeeps()) {
      return false;
    }
    Trigger change = source.firstChange(published.run().reads());
    if (change != null && orders.isNone()) {
      replayContext.trigger = change;
    }
    return change == null
        && !replayContext.isRecoded()
        && !(replayContext.action.erased() && source.comesFromElsewhere())
        && !hasItsCodeBack()
        && !Relapse.isDueAgain(replayContext)
        && !hasCrossedTheDepthLimit();
  }

  private boolean holds(Revision drafted) {
    return !drafted.run().isCancelled()
        && isOfferedAs(drafted)
        && drafted.verdicts().equals(orders.after())
        && source.firstChange(drafted.run().reads()) == null;
  }

  private boolean isOfferedAs(Revision revision) {
    return Objects.equals(revision.offered(), replayContext.offered);
  }

  private boolean hasItsCodeBack() {
    return published.awaitsCode()
        && orders.retries()
        && !(replayContext.load(published.run().input()) instanceof Program.Missing);
  }

  /** A call that moves may come to have more or fewer replay-only calls above it. */
  private boolean hasCrossedTheDepthLimit() {
    Doubt doubt = published.doubt();
    boolean wasTooDeep = doubt != null && doubt.cause() == Doubt.Cause.TOO_DEEP;
    return wasTooDeep != (replayContext.isTooDeep() && !new Rerun(replayContext).isAsRecorded());
  }
}
