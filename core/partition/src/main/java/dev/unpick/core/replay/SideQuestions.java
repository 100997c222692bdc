package dev.unpick.core.replay;

import dev.unpick.model.attach.Objection;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import org.jspecify.annotations.Nullable;

/**
 * Asks about the actions of which the record cannot say whether they should stand. Their replays
 * count meanwhile, so the {@link Judge} is shown each revision without such a question.
 */
final class SideQuestions {
  private SideQuestions() {}

  static Revision plain(Revision revision) {
    Doubt doubt = revision.doubt();
    return doubt != null && doubt.cause().isAside()
        ? revision.withDoubt(doubt.beneath())
        : revision;
  }

  /** Once a posting's results are kept, their answer may be another than its sender took. */
  static Doubt beside(Doubt own, ReplayContext replayContext, Run run) {
    Doubt answer = own.kept() ? TakenAnswers.question(replayContext, run) : null;
    return answer == null || answer.kept() ? own : answer.over(own);
  }

  /** The question about an action with a run, if one is due. */
  static @Nullable Doubt question(ReplayContext replayContext, Run run) {
    if (run.isCancelled()) {
      return null;
    }
    Doubt slip = slip(replayContext.action, run, replayContext.ruled, replayContext.setting);
    if (slip == null && replayContext.action.isReported()) {
      return Objection.doubt(replayContext.action, run, replayContext.ruled::keeps);
    }
    // A keep of one question answers no other.
    Doubt asked = asked(replayContext.orders.after(), replayContext.ruled);
    Doubt answer = asked == null || asked.kept() ? TakenAnswers.question(replayContext, run) : null;
    if (answer != null) {
      return answer;
    }
    if (asked != null && (slip == null || !asked.kept())) {
      return asked;
    }
    return slip != null ? slip : fixByHand(replayContext.stored, replayContext.ruled);
  }

  /** Only release 0.4.0 began such a question. It outlasts replays, and so does a keep of it. */
  private static @Nullable Doubt fixByHand(Revised stored, Ruled ruled) {
    Doubt asked = null;
    boolean kept = false;
    for (Revision revision : stored.revisions()) {
      Doubt doubt = revision.doubt();
      if (doubt != null && doubt.cause() == Doubt.Cause.FIXED_BY_HAND && !revision.isDormant()) {
        asked = doubt;
        kept |= ruled.keeps(doubt.seen());
      } else if (doubt == null && !revision.run().isCancelled()) {
        asked = null;
      }
    }
    return asked == null
        ? null
        : new Doubt(asked.cause(), asked.subject(), asked.detail(), asked.seen(), kept);
  }

  /** Nothing but two clocks could say whether it came after the order to revoke its principal. */
  private static @Nullable Doubt slip(Action action, Run run, Ruled ruled, Setting setting) {
    if (!setting.rulings().revocations().mayHaveSlipped(action)
        || !run.isDone()
        || run.changesNothing()
        || ruled.isReplaced()) {
      return null;
    }
    long seen = action.position().hash();
    return new Doubt(
        Doubt.Cause.MAYBE_SLIPPED,
        "",
        action.origin() instanceof Origin.Request request && request.aheadMicros() > 0
            ? "Its database's clock was far ahead. The revocation selects it by that clock, and not"
                + " by Unpick's"
            : "The revocation does not select it, but it may have come after the order. Its"
                + " partition could not be reached then",
        seen,
        ruled.keeps(seen));
  }

  private static @Nullable Doubt asked(VerdictLog log, Ruled ruled) {
    Ruling.Verdict asked =
        log.inForce().stream()
            .map(VerdictLog.Entry::verdict)
            .filter(verdict -> verdict.choice() == Ruling.Choice.ASK)
            .findFirst()
            .orElse(null);
    if (asked == null || ruled.isReplaced()) {
      return null;
    }
    long seen = asked.question();
    return new Doubt(asked.cause(), "", asked.input(), seen, ruled.keeps(seen));
  }
}
