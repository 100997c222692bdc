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
  static @Nullable Snapshot last(Hearing hearing, boolean withRuns, int inputs) {
    int leftOut = hearing.ruled.inputs() - inputs;
    int edits = hearing.ruled.edits().size();
    int passed = 0;
    for (VerdictLog.Entry order : hearing.orders.after().inForce().reversed()) {
      Verdict verdict = order.verdict();
      passed += verdict.edits() ? 1 : 0;
      if (verdict.edits() ? passed > leftOut && passed <= edits : withRuns && verdict.runs()) {
        return verdict.saw() != null ? verdict.saw() : whenPublished(hearing, order);
      }
    }
    return null;
  }

  /** An order from before release 0.5.0 was for the values in the repair that published it. */
  private static @Nullable Snapshot whenPublished(Hearing hearing, VerdictLog.Entry order) {
    String offered = Objects.requireNonNull(hearing.offered);
    if (!hearing.loadOwn(offered).isFact()) {
      return null;
    }
    for (Revision revision : hearing.stored.revisions()) {
      boolean hasIt =
          revision.repair() == order.repair() || revision.verdicts().entries().contains(order);
      if (hasIt && !revision.run().isCancelled()) {
        return Snapshot.of(hearing.action, revision);
      }
    }
    return Snapshot.of(
        hearing.action, offered, hearing.source.refresh(hearing.action.run().reads().uncited()));
  }
}
