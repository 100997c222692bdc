package dev.unpick.model.history;

import dev.unpick.model.Cells;
import dev.unpick.model.attach.Objection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An action that repairs have touched.
 *
 * @param action as first recorded, or as first called in a replay
 * @param revisions oldest first
 * @param writes the writes that now count, with their before-images kept right; null if they are
 *     those of the last run as it stands
 */
public record Revised(Action action, List<Revision> revisions, @Nullable List<Write> writes) {
  public Revised {
    writes = writes == null ? null : WideWrites.ifMany(writes);
  }

  public static Revised never(Action action) {
    return new Revised(action, List.of(), null);
  }

  public @Nullable Revision latest() {
    return revisions.isEmpty() ? null : revisions.getLast();
  }

  /**
   * The latest revision, or else its first run in that form. A failed call is in doubt at once. If
   * it failed again in a repair by 0.3.0, which did not ask, the question belongs to no repair.
   */
  public Revision standing() {
    Revision last =
        revisions.isEmpty()
            ? Revision.of(0, offered(), VerdictLog.NONE, action.run())
            : revisions.getLast();
    if (revisions.isEmpty() && action.isReported()) {
      return last.withDoubt(Objection.doubt(action, action.run(), _ -> false));
    }
    if (!last.failsUnasked(action)) {
      return last;
    }
    Run run = last.run();
    var cause = action.version() == 0 ? Doubt.Cause.HANDLER_MISSING : Doubt.Cause.CALL_FAILED;
    var doubt = new Doubt(cause, "", run.answer(), Doubt.seenOf(run), false);
    return Revision.of(0, last.offered(), last.verdicts(), run).withDoubt(doubt);
  }

  /** The run that now counts. */
  public Run current() {
    Run run = revisions.isEmpty() ? action.run() : revisions.getLast().run();
    return writes == null ? run : run.withWrites(writes);
  }

  public boolean wouldSucceed() {
    return !revisions.isEmpty() && revisions.getLast().wouldSucceed();
  }

  /** False if {@link #answerCells} has never changed, and no undo can change it. */
  public boolean mayHaveAnotherAnswer() {
    return action.run().tellsItsSender()
        || revisions.stream().anyMatch(it -> it.run().isDone() && !it.run().answer().isEmpty());
  }

  public Cells answerCells() {
    return current().answerCells(action.run(), wouldSucceed());
  }

  /** All that has been ordered about it, each with the repair that did. */
  public VerdictLog verdicts() {
    VerdictLog last = revisions.isEmpty() ? VerdictLog.NONE : revisions.getLast().verdicts();
    if (!last.isUnattributed()) {
      return last;
    }
    VerdictLog log = VerdictLog.NONE;
    for (Revision revision : revisions) {
      if (revision.verdicts().isUnattributed()) {
        log = log.following(revision.repair(), revision.verdicts().entries().getFirst().verdict());
      }
    }
    return log;
  }

  /** The input that its client or parent now gives it, or null if it is withdrawn. */
  public @Nullable String offered() {
    if (!revisions.isEmpty()) {
      return revisions.getLast().offered();
    }
    return action.run().isCancelled() ? null : action.run().input();
  }

  public Revised plus(Revision revision) {
    var all = new ArrayList<>(revisions);
    all.add(revision);
    return new Revised(action, all, null);
  }

  /**
   * Whether a posting, which no repair cancels or changes by itself, has been undone or amended.
   */
  public boolean isChangedByHand() {
    Run now = current();
    return now.isCancelled() || !now.input().equals(action.run().input());
  }

  /**
   * The place of a revision, or if that awaits a decision, of the first later one that does not.
   */
  public int resolving(int index) {
    for (int later = index; later < revisions.size(); later++) {
      if (!revisions.get(later).awaitsDecision()) {
        return later;
      }
    }
    return index;
  }
}
