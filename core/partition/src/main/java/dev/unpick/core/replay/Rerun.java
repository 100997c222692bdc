package dev.unpick.core.replay;

import static dev.unpick.model.history.Doubt.Cause.CALL_FAILED;
import static dev.unpick.model.history.Doubt.Cause.CODE_UNKEPT;
import static dev.unpick.model.history.Doubt.Cause.FACT_CHANGED;
import static dev.unpick.model.history.Doubt.Cause.HANDLER_MISSING;
import static dev.unpick.model.history.Doubt.Cause.NOW_REJECTED;
import static dev.unpick.model.history.Doubt.Cause.NOW_THROWS;
import static dev.unpick.model.history.Doubt.Cause.ROW_MISSING;
import static dev.unpick.model.history.Doubt.Cause.TOO_DEEP;

import dev.unpick.core.exec.Independence;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Reproduction;
import dev.unpick.model.Cells;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out what an action that is not cancelled becomes. The cases are those of "What becomes of
 * each action" in docs/internals/replay.md, in that order.
 */
final class Rerun {
  private final ReplayContext replayContext;
  private final Setting setting;
  private final Action action;
  private final Run recorded;
  private final Ruled ruled;
  private final DraftSource source;
  private final String offered;
  private final String input;
  private final KeptRun kept;
  private final Doubts doubts;

  Rerun(ReplayContext replayContext) {
    this.replayContext = replayContext;
    setting = replayContext.setting;
    action = replayContext.action;
    recorded = action.run();
    ruled = replayContext.ruled;
    source = replayContext.source;
    offered = Objects.requireNonNull(replayContext.offered);
    input = ruled.input(offered);
    kept = new KeptRun(replayContext);
    doubts = new Doubts(replayContext, kept, input);
  }

  Revision outcome() {
    if (!ruled.isReplaced() && action.isRefusedRequest()) {
      return stayRefused();
    }
    if (action.handler().equals(Action.CITE)) {
      return bundle();
    }
    if (isAsRecorded()) {
      return executed(recorded.withReads(input, replayContext.withCitations(recorded.reads())));
    }
    if (replayContext.isTooDeep()) {
      int above = ((Origin.Called) action.origin()).depth() - 1;
      return doubts.ask(TOO_DEEP, "Over " + above + " calls in a row exist only in the replay");
    }
    // This is found only once, so no question that a later repair may end goes before it.
    if (restsOnALostWrite() && !replayContext.load(input).isReadOnly()) {
      return doubts.askAboutLostWrite(lostRead());
    }
    Trigger.Read cited = source.firstChange(replayContext.citations());
    if (cited != null) {
      // After an earlier repair, the citation may have been wrong long before this one.
      replayContext.trigger =
          replayContext.stored.revisions().isEmpty() ? cited : replayContext.trigger;
      if (source.firstChange(recorded.reads().uncited()) != null) {
        kept.approachButFor(source.refresh(Reads.NONE.citing(replayContext.citations())));
      }
      return doubts.askAboutCitation(
          cited, "Its author had read %s, which has changed", Reads.NONE);
    }
    if (wasGivenUp()) {
      return doubts.ask(CALL_FAILED, recorded.answer());
    }
    Program program = replayContext.load(input);
    if (program instanceof Program.Missing(String reason)) {
      return failsAsRecorded()
          ? doubts.ask(CALL_FAILED, recorded.answer())
          : doubts.ask(HANDLER_MISSING, reason);
    }

    Revision question = program.isFact() ? askAboutFact(program) : null;
    if (question != null) {
      return question;
    }
    if (wouldGuess(program)) {
      return doubts.ask(
          CODE_UNKEPT,
          ("Release 0.3.0 ran it with other jars, and kept no copy. Version %1$d of %2$s still"
               + " reproduces its record, but an edit could show only now. If there was none, run"
               + " it, or answer for all its actions with a patch from %1$d to %1$d")
              .formatted(action.version(), action.handler()));
    }
    return replay(program);
  }

  boolean isAsRecorded() {
    boolean knownChanged =
        replayContext.trigger instanceof Trigger.Read && replayContext.stored.revisions().isEmpty();
    return !knownChanged
        && mayBeAsRecorded()
        && source.firstChange(replayContext.withCitations(recorded.reads())) == null;
  }

  private boolean mayBeAsRecorded() {
    return !replayContext.isPatched()
        && !action.failsUnseen(recorded)
        && (ruled.isReplaced() ? recorded.isDone() : !recorded.isCancelled())
        && recorded.input().equals(input);
  }

  /** A failed call needs no code to be asked about as it was when it ran. */
  private boolean failsAsRecorded() {
    return action.failsUnseen(recorded)
        && action.version() != 0
        && !replayContext.isPatched()
        && !ruled.letsRun()
        && recorded.input().equals(input)
        && source.firstChange(recorded.reads()) == null;
  }

  /** Null if the fact may run. */
  private @Nullable Revision askAboutFact(Program program) {
    if (kept.isAsSeen(input)) {
      return null;
    }
    if (kept.exists()) {
      return doubts.ask(FACT_CHANGED, "It records a fact, and what it saw has changed");
    }
    if (isOwedItsFirstRun()) {
      return null;
    }
    Run trial = execute(program, source.forThrowaway());
    return trial.status() == Run.Status.REJECTED
        ? null
        : doubts.ask(
            FACT_CHANGED,
            "It would record a fact that was not recorded then. Replace its input to have it run",
            trial.reads());
  }

  /** Runs it on the present values. */
  private Revision replay(Program program) {
    Run run = execute(program, source);
    if (program.isReadOnly()
        && action.origin() instanceof Origin.Request
        && recorded.changesNothing()) {
      return executed(run); // There is nothing to keep. Who cited its answer is asked.
    }
    boolean failed = run.status() == Run.Status.FAILED;
    if (failed && (kept.exists() || recorded.isCancelled())) {
      return askAboutRefusal(NOW_THROWS, run);
    }
    if (action.failsUnseen(run)) {
      return doubts.ask(CALL_FAILED, run.answer(), run.reads());
    }
    if (replayContext.strays(program)) {
      return doubts.ask(NOW_THROWS, Reproduction.STRAYS, run.reads());
    }
    if (run.status() == Run.Status.REJECTED && (kept.exists() || isRetriedByHand())) {
      return program instanceof Program.Edit edit && edit.kind() != EditInput.Kind.INSERT
          ? doubts.ask(ROW_MISSING, run.answer(), run.reads())
          : askAboutRefusal(NOW_REJECTED, run);
    }
    Trigger.Read unchecked = uncheckedCitation(program, run);
    if (unchecked != null) {
      return doubts.askAboutCitation(
          unchecked,
          "Its author may have read %s. That was left unchecked as independent of what it did, and"
              + " it would now do more",
          run.reads());
    }
    return executed(source.place(run).withReads(input, dependencies(program, run)));
  }

  /** The reads of a replay, and any others that could make an earlier case fit. */
  private Reads dependencies(Program program, Run run) {
    Reads reads = run.reads().citing(replayContext.citations());
    if (ruled.codeClock() != 0 && mayBeAsRecorded()) {
      reads = reads.plus(source.refresh(recorded.reads().uncited()));
    }
    boolean lacksKeptRun = (!run.isDone() || program.isFact()) && !kept.exists();
    return lacksKeptRun ? reads.plus(kept.dependencies()) : reads;
  }

  private Revision executed(Run run) {
    return replayContext.revision(run, null, false);
  }

  private Revision askAboutRefusal(Doubt.Cause cause, Run refused) {
    kept.approach(offered, refused);
    return doubts.ask(cause, refused.answer(), refused.reads());
  }

  /** A cell that was left out of a citation as independent of less than the run does. */
  private Trigger.@Nullable Read uncheckedCitation(Program program, Run run) {
    if (program instanceof Program.Handled<?> handled) {
      var independence = new Independence(handled.release(), setting.partition());
      for (Reads.Remote citation : replayContext.citations()) {
        long cells = independence.unchecked(citation, recorded, run);
        if (cells != 0) {
          return new Trigger.Read(
              citation.partition(), citation.row(), Cells.first(cells), citation.point());
        }
      }
    }
    return null;
  }

  /** Whether code that only stands in for its own would meet other values, on nobody's word. */
  private boolean wouldGuess(Program program) {
    return replayContext.onlyStandsIn(program)
        && (recorded.isCancelled()
            || !recorded.input().equals(input)
            || source.firstChange(recorded.reads()) != null);
  }

  /** So is a call that was sent live with this input, and failed or was withdrawn as it waited. */
  private boolean isOwedItsFirstRun() {
    // Before 0.4.0, a withdrawn call's input was not recorded.
    boolean asSent = recorded.input().isEmpty() || recorded.input().equals(input);
    return !(action.origin() instanceof Origin.Called)
        || (action.home().position().isLive()
            && recorded.status() != Run.Status.REJECTED
            && asSent);
  }

  /** Whoever has had a failed call run again must hear if it is rejected. */
  private boolean isRetriedByHand() {
    return recorded.status() == Run.Status.FAILED
        && (ruled.run() != null || !ruled.edits().isEmpty());
  }

  /** Release 0.3.0 dropped a call that found no handler, and somebody may have made up for it. */
  private boolean wasGivenUp() {
    return action.version() == 0
        && recorded.status() == Run.Status.FAILED
        && action.position().clock() <= setting.code().releases().numberedThrough()
        && !ruled.letsRun();
  }

  /** There is nothing to keep. Who cited its answer is asked. */
  private Revision bundle() {
    long wrong =
        recorded.reads().citations().stream()
            .filter(read -> source.firstChange(List.of(read)) != null)
            .count();
    Reads reads = source.refresh(recorded.reads());
    source.pauseIfGuessed();
    String answer = wrong == 0 ? Bundle.INTACT : Bundle.spoilt(wrong, reads.remotes());
    return executed(
        new Run(
            recorded.status(),
            recorded.input(),
            answer,
            reads,
            List.of(),
            List.of(),
            List.of(),
            List.of()));
  }

  /** Its client was told no, and has acted on that. */
  private Revision stayRefused() {
    Program program = replayContext.load(input);
    Run run = program instanceof Program.Missing ? null : execute(program, source.forThrowaway());
    Reads reads = run == null ? source.refresh(recorded.reads()) : run.reads();
    Run refused = run == null ? recorded : recorded.withReasonOf(run);
    return replayContext.revision(
        refused.withReads(input, reads), null, run != null && run.isDone());
  }

  private Run execute(Program program, DraftSource from) {
    return replayContext.execute(program, input, from, from);
  }

  /** Once that is found, only a person's new input, or their word to run it, replays the action. */
  private boolean restsOnALostWrite() {
    for (Revision revision : replayContext.stored.revisions().reversed()) {
      if (revision.doubt() != null && revision.doubt().cause() == Doubt.Cause.READ_LOST) {
        Ruled then = revision.verdicts().sum();
        return lostRead() != null
            || (then.edits().containsAll(ruled.edits()) && Objects.equals(then.run(), ruled.run()));
      }
    }
    return lostRead() != null;
  }

  /** An action that is left has all the earlier writes of its own partition. */
  private Trigger.@Nullable Read lostRead() {
    Run last = replayContext.action.run();
    long cancelledBy = Long.MAX_VALUE;
    for (Revision revision : replayContext.stored.revisions()) {
      boolean cancels = revision.run().isCancelled();
      last = cancels ? last : revision.run();
      cancelledBy = cancels ? Math.min(cancelledBy, revision.repair()) : Long.MAX_VALUE;
    }
    RulingSet rulings = setting.rulings();
    long since = cancelledBy;
    if (rulings.losses().isEmpty() && since == Long.MAX_VALUE) {
      return null;
    }
    return source.firstChange(
        last.reads().remotes().stream()
            .filter(read -> !read.cited() && read.partition() != setting.partition())
            .filter(read -> rulings.isLost(read) || rulings.wasLostSince(since, read))
            .toList());
  }
}
