package dev.unpick.core.replay;

import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling.Verdict;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.history.VerdictLog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds what the authors of a fact's orders saw. */
final class Snapshots {
  private Snapshots() {}

  /**
   * That of the last order, among the first few that change its input. Null if it is no fact.
   *
   * @param withRuns whether the decisions to run it are among them
   */
  static @Nullable Snapshot last(ReplayContext replayContext, boolean withRuns, int inputs) {
    int leftOut = replayContext.ruled.inputs() - inputs;
    int edits = replayContext.ruled.edits().size();
    int passed = 0;
    for (VerdictLog.Entry order : replayContext.orders.after().inForce().reversed()) {
      Verdict verdict = order.verdict();
      passed += verdict.edits() ? 1 : 0;
      if (verdict.edits() ? passed > leftOut && passed <= edits : withRuns && verdict.runs()) {
        return verdict.saw() != null ? verdict.saw() : whenPublished(replayContext, order);
      }
    }
    return null;
  }

  /** An order from before release 0.5.0 was for the values in the repair that published it. */
  private static @Nullable Snapshot whenPublished(
      ReplayContext replayContext, VerdictLog.Entry order) {
    String offered = Objects.requireNonNull(replayContext.offered);
    if (!replayContext.loadOwn(offered).isFact()) {
      return null;
    }
    for (Revision revision : replayContext.stored.revisions()) {
      boolean hasIt =
          revision.repair() == order.repair() || revision.verdicts().entries().contains(order);
      if (hasIt && !revision.run().isCancelled()) {
        return Snapshot.of(replayContext.action, revision);
      }
    }
    return Snapshot.of(
        replayContext.action,
        offered,
        replayContext.source.refresh(replayContext.action.run().reads().uncited()));
  }
}
