package dev.unpick.core.replay;

import dev.unpick.core.exec.Program;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one action becomes in a replay: unchanged, cancelled, re-executed, or kept under a
 * doubt. It changes nothing, so it can be suspended at any read and started again.
 */
final class Judge {
  private final Hearing hearing;
  private final Setting setting;
  private final Revised stored;
  private final Action action;
  private final Revision published;
  private final @Nullable String offered;
  private final LogChange orders;
  private final Ruled ruled;
  private final Rework rework;
  private final DraftSource source;

  Judge(Hearing hearing) {
    this.hearing = hearing;
    setting = hearing.setting;
    stored = hearing.stored;
    action = hearing.action;
    published = hearing.published;
    offered = hearing.offered;
    orders = hearing.orders;
    ruled = hearing.ruled;
    rework = new Rework(hearing);
    source = hearing.source;
  }

  /** Null if the action stands as published. The earlier draft is returned if it still holds. */
  @Nullable Revision judge(@Nullable Revision drafted) {
    Revision outcome = weigh(drafted == null ? null : SideQuestions.plain(drafted));
    Revision standing = Objects.requireNonNullElse(outcome, published);
    Doubt doubt =
        standing.doubt() != null
            ? standing.doubt()
            : SideQuestions.question(hearing, standing.run());
    if (outcome != null) {
      return outcome.withDoubt(doubt);
    }
    return standing.doubt() != null || Objects.equals(doubt, stored.standing().doubt())
        ? null
        : hearing.revision(published.run(), doubt, published.wouldSucceed());
  }

  private @Nullable Revision weigh(@Nullable Revision drafted) {
    Revision judged = reconsider(RestoredRows.plain(drafted));
    Revision outcome =
        judged == null
            ? null
            : RestoredRows.questioned(judged, stored, orders.doesMoreThanKeep(), setting, source);
    return outcome != null
            && (hearing.isRecoded() || keepsVoidRun())
            && orders.isNone()
            && Outcomes.areSame(outcome, published)
        ? null
        : outcome;
  }

  private @Nullable Revision reconsider(@Nullable Revision drafted) {
    if (!Objects.equals(offered, published.offered())) {
      hearing.trigger = new Trigger.Amended();
    }
    if (offered == null || hearing.isCancelled()) {
      // It may come back, and be in doubt then.
      rework.apply();
      return hasPublishedOrders() && published.run().isCancelled() && !hasAnotherLastRun()
          ? null
          : hearing.revision(Run.CANCELLED, null, false);
    }
    // The last run may hold on today's values, though only an order that has ended let it be made.
    if ((published.awaitsDecision() && !published.isExecuted())
        || !orders.endedReruns().isEmpty()) {
      rework.apply();
    }
    if (hasPublishedOrders() && !published.run().isCancelled()) {
      Trigger change = source.firstChange(published.run().reads());
      if (change == null
          && !keepsVoidRun()
          && !hasItsCodeBack()
          && !isDeepNoMore()
          && !hearing.isRecoded()) {
        return null;
      }
      hearing.trigger = Objects.requireNonNullElse(change, hearing.trigger);
    }
    String input = ruled.input(offered);
    Revision kept = hearing.isRecoded() ? null : new Doubts(hearing).keptAsShown(input);
    if (kept != null) {
      return kept;
    }
    if (drafted != null
        && hasSameOrders(drafted)
        && !isOrderedSince(drafted)
        && (drafted.isExecuted() || !rework.isDue())
        && !hearing.runsLaterCode()
        && !drafted.run().isCancelled()
        && source.firstChange(drafted.run().reads()) == null) {
      // The difference that first brought it in may since have been drafted away.
      return hearing.trigger instanceof Trigger.Read && !hearing.trigger.equals(drafted.trigger())
          ? hearing.revision(drafted.run(), drafted.doubt(), drafted.wouldSucceed())
          : drafted;
    }
    Revision outcome = new Rerun(hearing).of(input);
    return !outcome.isExecuted() && rework.apply() ? new Rerun(hearing).of(input) : outcome;
  }

  /** A verdict that repeats an earlier repair's looks no different, but lets a fact run again. */
  private boolean isOrderedSince(Revision drafted) {
    Doubt doubt = drafted.doubt();
    return doubt != null && doubt.cause() == Doubt.Cause.FACT_CHANGED && orders.givesInput();
  }

  /** A call that moves may come to have fewer replay-only calls above it. */
  private boolean isDeepNoMore() {
    Doubt doubt = published.doubt();
    return doubt != null
        && !doubt.kept()
        && doubt.cause() == Doubt.Cause.TOO_DEEP
        && action.origin() instanceof Origin.Called call
        && !hearing.isTooDeep(call);
  }

  /** Whether its open question keeps a run that no longer counts. */
  private boolean keepsVoidRun() {
    return published.awaitsDecision() && !published.isExecuted() && hasAnotherLastRun();
  }

  private boolean hasAnotherLastRun() {
    PastRuns past = hearing.past;
    return (!past.voids().isEmpty() || past.reworked() != null)
        && !past.last().equals(PastRuns.of(stored).last());
  }

  private boolean hasItsCodeBack() {
    return published.awaitsCode()
        && orders.retries()
        && !(hearing.load(published.run().input()) instanceof Program.Missing);
  }

  private boolean hasSameOrders(Revision revision) {
    return Objects.equals(revision.offered(), offered)
        && revision.verdicts().equals(orders.after());
  }

  private boolean hasPublishedOrders() {
    return Objects.equals(published.offered(), offered) && orders.isNone();
  }
}
