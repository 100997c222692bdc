package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the revisions that put one action to a person, and finds those that are answered. */
final class Doubts {
  private final Hearing hearing;
  private final Revised stored;
  private final Revision published;
  private final Ruled ruled;
  private final PastRuns past;
  private final LogChange orders;
  private final DraftSource source;

  Doubts(Hearing hearing) {
    this.hearing = hearing;
    stored = hearing.stored;
    published = hearing.published;
    ruled = hearing.ruled;
    past = hearing.past;
    orders = hearing.orders;
    source = hearing.source;
  }

  /**
   * Keeps the last real results. The reads become all that could settle the doubt: what that run
   * saw, what the failed attempt saw, and whether the rows that it writes exist.
   */
  Revision keepingLastRun(Doubt.Cause cause, String detail, String input, Reads attempted) {
    Run last = past.last();
    var writes = new ArrayList<Write>();
    var existence = new ArrayList<Reads.Local>();
    var ranges = new ArrayList<Reads.Guard>();
    for (Write write : KeptWrites.of(last, hearing)) {
      Cells cells = Cells.EMPTY;
      if (KeptWrites.dependsOnExistence(write)) {
        cells = Cells.of(source.cell(write.row(), 0));
        existence.add(new Reads.Local(write.row(), Cells.EXISTENCE, cells));
      }
      Write undecided = KeptWrites.undecided(write, cells.exists());
      undecided = undecided == null ? null : KeptWrites.withinRange(undecided, source, ranges);
      if (undecided != null) {
        writes.add(undecided);
      }
    }
    Reads reads =
        source
            .refresh(hearing.withCitations(last.reads()))
            .plus(attempted)
            .plus(new Reads(existence, ranges, List.of(), List.of()));
    return ask(cause, detail, last.withWrites(writes).withReads(input, reads));
  }

  private Revision ask(Doubt.Cause cause, String detail, Run results) {
    long seen = Doubt.seenOf(results);
    boolean kept = ruled.keeps(seen);
    Reads reads = results.reads();
    Reads answered =
        kept
            ? null
            : new EarlierAnswers(stored, ruled, source)
                .find(cause, results, hearing.citations().size());
    if (answered != null) {
      kept = true;
      reads = reads.plus(answered);
    }
    Run run =
        results.isCancelled()
            ? Run.refused(Run.Status.FAILED, results.input(), detail, reads)
            : results.withReads(results.input(), reads);
    return hearing.revision(
        kept ? KeptWrites.kept(run) : run,
        new Doubt(cause, subjectOf(cause, seen), detail, seen, kept),
        false);
  }

  /** A replay could raise another doubt than the one that was answered, and so ask again. */
  @Nullable Revision keptAsShown(String input) {
    Doubt shown = published.doubt();
    if (shown == null
        || !ruled.keeps(shown.seen())
        || !published.run().input().equals(input)
        || published.run().reads().citations().size() != hearing.citations().size()
        || source.firstChange(published.run().reads()) != null) {
      return null;
    }
    return hearing.revision(KeptWrites.kept(published.run()), shown.onceKept(), false);
  }

  /** A question that comes back when a ruling ends is in the group that it had. */
  private String subjectOf(Doubt.Cause cause, long seen) {
    if (!orders.isNone() || !past.voids().isEmpty()) {
      for (Revision revision : stored.revisions().reversed()) {
        Doubt asked = revision.doubt();
        if (asked != null
            && !revision.isDormant()
            && asked.cause() == cause
            && (asked.seen() == seen || hearing.trigger instanceof Trigger.Ruled)) {
          return asked.subject();
        }
      }
    }
    return hearing.subject();
  }
}
