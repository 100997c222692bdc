package dev.unpick.core.replay;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/** Finds whether a question about an action is one that somebody has already kept. */
record EarlierAnswers(Revised stored, Ruled ruled, DraftSource source) {
  /** The reads of a doubt that was kept and has come back, after a run that read other cells. */
  @Nullable Reads find(Doubt.Cause cause, Run results, int citations) {
    for (Revision shown : stored.revisions()) {
      Reads reads = shown.run().reads();
      if (shown.doubt() != null
          && shown.doubt().cause() == cause
          && ruled.keeps(shown.doubt().seen())
          && isAsShown(results.withReads(results.input(), reads), shown.run())
          && reads.citations().size() == citations
          && source.firstChange(reads) == null) {
        return reads;
      }
    }
    return null;
  }

  /** A write that waited for its row, and one that creates the row, are the same once kept. */
  private boolean isAsShown(Run results, Run shown) {
    // The hash has the points of its look-ups, which change when a call moves.
    boolean hasNone =
        results.isCancelled()
            && shown.status() == Run.Status.FAILED
            && shown.input().equals(results.input());
    return hasNone
        || ruled.keeps(Doubt.seenOf(results))
        || seenOnceKept(results) == seenOnceKept(shown);
  }

  private static long seenOnceKept(Run run) {
    return Doubt.seenOf(
        run.withWrites(KeptWrites.kept(run).writes().stream().map(Write::effect).toList()));
  }
}
