package dev.unpick.core.replay;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import org.jspecify.annotations.Nullable;

/** Makes the revision that puts an action to a person, with the results of its {@link KeptRun}. */
final class Doubts {
  private final ReplayContext replayContext;
  private final KeptRun keptRun;
  private final String input;
  private final DraftSource source;

  Doubts(ReplayContext replayContext, KeptRun keptRun, String input) {
    this.replayContext = replayContext;
    this.keptRun = keptRun;
    this.input = input;
    source = replayContext.source;
  }

  Revision ask(Doubt.Cause cause, String detail) {
    return ask(cause, detail, Reads.NONE);
  }

  /** The question is about the first value in which the kept run is wrong, unless its input is. */
  Revision ask(Doubt.Cause cause, String detail, Reads attempted) {
    Run kept = keptRun.get();
    Trigger.Read wrong =
        kept.input().equals(input) ? source.firstChange(kept.reads().uncited()) : null;
    return revision(cause, nameOf(wrong), detail, kept, attempted);
  }

  /** The detail is a format, with a place for the name of the cell. */
  Revision askAboutCitation(Trigger.Read cell, String detail, Reads attempted) {
    String subject = nameOf(cell);
    return revision(
        Doubt.Cause.CITED_READ_CHANGED,
        subject,
        detail.formatted(subject),
        keptRun.get(),
        attempted);
  }

  /** The write may have been sound, and may even be back, at a later position. */
  Revision askAboutLostWrite(Trigger.@Nullable Read lost) {
    String subject = nameOf(lost);
    for (Revision each : replayContext.stored.revisions()) {
      Doubt earlier = each.doubt();
      if (lost == null && earlier != null && earlier.cause() == Doubt.Cause.READ_LOST) {
        subject = earlier.subject();
      }
    }
    return revision(
        Doubt.Cause.READ_LOST,
        subject,
        "It had looked up " + subject + ", and that write is no longer before it",
        keptRun.get(),
        Reads.NONE);
  }

  private String nameOf(@Nullable Trigger trigger) {
    return trigger instanceof Trigger.Read read
        ? replayContext
            .setting
            .catalog()
            .ofPartition(read.partition())
            .cellName(read.row().table(), read.cell())
        : "";
  }

  private Revision revision(
      Doubt.Cause cause, String subject, String detail, Run kept, Reads attempted) {
    Run results = results(kept, attempted);
    Reads answered = answered(cause, results);
    Run held = answered == null ? heldInsteadOf(results, cause) : null;
    if (held != null) {
      results = held;
      answered = answered(cause, results);
    }
    Reads reads = answered == null ? results.reads() : results.reads().plus(answered);
    Run run =
        results.isCancelled()
            ? Run.refused(Run.Status.FAILED, input, detail, reads)
            : results.withReads(input, reads);
    return replayContext.revision(
        answered == null ? run : KeptWrites.kept(run),
        new Doubt(cause, subject, detail, Doubt.seenOf(results), answered != null, held != null),
        false);
  }

  /** Null if the kept run's results are to be published. */
  private @Nullable Run heldInsteadOf(Run results, Doubt.Cause cause) {
    for (Run kept : Relapse.keptRuns(replayContext)) {
      Run held = instead(kept, results);
      if (answered(cause, held) != null) {
        return held;
      }
    }
    Run before = Relapse.heldRun(replayContext, keptRun, results);
    return before == null ? null : instead(before, results);
  }

  private Run instead(Run published, Run results) {
    Run onRows = KeptWrites.onRows(published, source);
    return onRows.withReads(input, results.reads().plus(onRows.reads()));
  }

  /** Null unless somebody has kept these results. Otherwise, what else they were shown. */
  private @Nullable Reads answered(Doubt.Cause cause, Run results) {
    return replayContext.ruled.keeps(Doubt.seenOf(results))
        ? Reads.NONE
        : new EarlierAnswers(replayContext.stored, replayContext.ruled, source)
            .find(cause, results, replayContext.citations().size());
  }

  /**
   * The kept run's results on the present rows. The reads become all that could change them or
   * settle the doubt: what any run of it saw, and whether the rows that it writes exist.
   */
  private Run results(Run kept, Reads attempted) {
    Run onRows = KeptWrites.onRows(kept, source, replayContext);
    Reads reads =
        source
            .refresh(replayContext.withCitations(replayContext.action.run().reads()))
            .plus(attempted)
            .plus(onRows.reads())
            .plus(keptRun.dependencies());
    return onRows.withReads(input, reads);
  }
}
