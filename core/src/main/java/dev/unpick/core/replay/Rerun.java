package dev.unpick.core.replay;

import dev.unpick.core.exec.Independence;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Reproduction;
import dev.unpick.model.Cells;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.List;
import java.util.Objects;

/**
 * Runs an action again whose input, reads or code have changed, or says why a person must decide.
 */
final class Rerun {
  private final Hearing hearing;
  private final Setting setting;
  private final Revised stored;
  private final Action action;
  private final Revision published;
  private final LogChange orders;
  private final Ruled ruled;
  private final PastRuns past;
  private final DraftSource source;
  private final List<Patches.Entry> patches;
  private final Doubts doubts;

  Rerun(Hearing hearing) {
    this.hearing = hearing;
    setting = hearing.setting;
    stored = hearing.stored;
    action = hearing.action;
    published = hearing.published;
    orders = hearing.orders;
    ruled = hearing.ruled;
    past = hearing.past;
    source = hearing.source;
    patches = hearing.patches;
    doubts = new Doubts(hearing);
  }

  Revision of(String input) {
    boolean replaced = ruled.isReplaced();
    if (!replaced && action.origin() instanceof Origin.Request && !action.run().isDone()) {
      return stayRefused();
    }
    if (action.handler().equals(Action.CITE)) {
      return bundle();
    }
    Run last = past.last();
    Run plain = past.lastUnsuspected();
    List<Reads.Remote> citations = hearing.citations();
    boolean knownChanged = hearing.trigger instanceof Trigger.Read && stored.revisions().isEmpty();
    // A request that only stayed refused has the reads under which it would succeed.
    // Under a patch, the last run may be of other code.
    if (!knownChanged
        && (patches.isEmpty() || standsOnItsCode())
        && !action.failsUnseen(plain)
        && (replaced ? plain.isDone() : !plain.isCancelled())
        && plain.input().equals(input)) {
      Reads reads = hearing.withCitations(plain.reads());
      if (source.firstChange(reads) == null) {
        return hearing.revision(plain.withReads(input, reads), null, false);
      }
    }
    if (!replaced && action.origin() instanceof Origin.Called call && hearing.isTooDeep(call)) {
      return doubts.keepingLastRun(
          Doubt.Cause.TOO_DEEP,
          "Over " + (call.depth() - 1) + " calls in a row exist only in the replay",
          input,
          Reads.NONE);
    }
    Trigger.Read cited = source.firstChange(citations);
    if (cited != null) {
      hearing.blamed = cited;
      // After an earlier repair, the citation may have been wrong long before this one.
      hearing.trigger = stored.revisions().isEmpty() ? cited : hearing.trigger;
      return doubts.keepingLastRun(
          Doubt.Cause.CITED_READ_CHANGED,
          "Its author had read " + hearing.subject() + ", which has changed",
          input,
          Reads.NONE);
    }
    if (wasGivenUp(last)) {
      return doubts.keepingLastRun(Doubt.Cause.CALL_FAILED, last.answer(), input, Reads.NONE);
    }
    Program program = hearing.load(input);
    if (program instanceof Program.Missing(String reason)) {
      return doubts.keepingLastRun(Doubt.Cause.HANDLER_MISSING, reason, input, Reads.NONE);
    }
    if (restsOnALostWrite() && !program.isReadOnly()) {
      // The write may have been sound, and may even be back, at a later position.
      return doubts.keepingLastRun(
          Doubt.Cause.READ_LOST,
          "It had looked up " + hearing.subject() + ", and that write is no longer before it",
          input,
          Reads.NONE);
    }
    if (program.isFact()
        && (last.isDone() || neverHappened(last, input))
        && !isGivenInput()
        && !isGivenCode(plain, input)) {
      if (last.isDone()) {
        return doubts.keepingLastRun(
            Doubt.Cause.FACT_CHANGED,
            "It records a fact, and what it saw has changed",
            input,
            Reads.NONE);
      }
      Run trial = execute(program, input, source.forThrowaway());
      if (trial.status() != Run.Status.REJECTED) {
        return doubts.keepingLastRun(
            Doubt.Cause.FACT_CHANGED,
            "It would record a fact that was not recorded then. Replace its input to have it run",
            input,
            trial.reads());
      }
    }

    if (wouldGuess(program, plain, input)) {
      return doubts.keepingLastRun(
          Doubt.Cause.CODE_UNKEPT,
          ("Release 0.3.0 ran it with other jars, and kept no copy. Version %1$d of %2$s still"
               + " reproduces its record, but an edit could show only now. If there was none, run"
               + " it, or answer for all its actions with a patch from %1$d to %1$d")
              .formatted(action.version(), action.handler()),
          input,
          Reads.NONE);
    }

    Run run = execute(program, input, source);
    if (program.isReadOnly()
        && action.origin() instanceof Origin.Request
        && last.changesNothing()) {
      return hearing.revision(
          run, null, false); // There is nothing to keep. Who cited its answer is asked.
    }
    if (run.status() == Run.Status.FAILED && (last.isDone() || last.isCancelled())) {
      return doubts.keepingLastRun(Doubt.Cause.NOW_THROWS, run.answer(), input, run.reads());
    }
    if (action.failsUnseen(run)) {
      return doubts.keepingLastRun(Doubt.Cause.CALL_FAILED, run.answer(), input, run.reads());
    }
    if (patches.isEmpty()
        && !hearing.runsLaterCode()
        && Reproduction.strays(setting.executor(), program, stored, source)) {
      return doubts.keepingLastRun(Doubt.Cause.NOW_THROWS, Reproduction.STRAYS, input, run.reads());
    }
    if (run.status() == Run.Status.REJECTED && last.isDone()) {
      boolean missing =
          program instanceof Program.Edit edit && edit.kind() != EditInput.Kind.INSERT;
      return doubts.keepingLastRun(
          missing ? Doubt.Cause.ROW_MISSING : Doubt.Cause.NOW_REJECTED,
          run.answer(),
          input,
          run.reads());
    }
    if (program instanceof Program.Handled<?> handled) {
      var independence = new Independence(handled.release(), setting.partition());
      for (Reads.Remote citation : citations) {
        long cells = independence.unchecked(citation, action.run(), run);
        if (cells != 0) {
          hearing.blamed =
              new Trigger.Read(
                  citation.partition(), citation.row(), Cells.first(cells), citation.point());
          return doubts.keepingLastRun(
              Doubt.Cause.CITED_READ_CHANGED,
              "Its author may have read "
                  + hearing.subject()
                  + ". That was left unchecked as independent of what it did, and it would now do"
                  + " more",
              input,
              run.reads());
        }
      }
    }
    return hearing.revision(
        source.place(run).withReads(input, run.reads().citing(citations)), null, false);
  }

  /** Whether code that only stands in for its own would meet other values, on nobody's word. */
  private boolean wouldGuess(Program program, Run last, String input) {
    return setting.code().needsStandIn(action)
        && !program.isReadOnly()
        && !ruled.isReplaced()
        && ruled.run() == null
        && (last.isCancelled()
            || !last.input().equals(input)
            || source.firstChange(last.reads()) != null);
  }

  /** Its published run was made under today's patches and verdict, though its offer may differ. */
  private boolean standsOnItsCode() {
    return !hearing.isRecoded()
        && past.voids().isEmpty()
        && published.doubt() == null
        && !published.run().isCancelled()
        && orders.isNone();
  }

  /** An input is for the values of its time. In a redo, a later repair may have changed those. */
  private boolean isGivenInput() {
    return orders.newInputs().stream()
        .anyMatch(
            order ->
                !(setting.rulings().precedesDoubts(order.repair(), action)
                        || orders.isKeptAfter(order))
                    || (Objects.equals(hearing.offered, published.offered())
                        && source.firstChange(published.run().reads()) == null));
  }

  /** A patch runs a fact again. One that was in doubt or cancelled runs only on what it saw. */
  private boolean isGivenCode(Run last, String input) {
    return (past.voids().isEmpty()
            && hearing.isRecoded()
            && published.isExecuted()
            && !setting.rulings().isOvertaken(patches.getLast().madeBy(), action))
        || (!patches.isEmpty()
            && last.input().equals(input)
            && source.firstChange(last.reads()) == null);
  }

  /**
   * A call that only a replay makes, or that was rejected, has recorded no fact. One that was sent
   * live, and failed or was withdrawn while it waited, is owed its first run with that input.
   */
  private boolean neverHappened(Run last, String input) {
    Run first = action.run();
    boolean live = action.home().position().isLive();
    // Before 0.4.0, a withdrawn call's input was not recorded.
    boolean asSent =
        !live || first.isDone() || first.input().isEmpty() || first.input().equals(input);
    boolean owed =
        (live && first.isCancelled() && last.isCancelled()) || last.status() == Run.Status.FAILED;
    return action.origin() instanceof Origin.Called
        && !(owed && (asSent || ruled.isReplaced()))
        && ruled.run() == null;
  }

  /** Release 0.3.0 dropped a call that found no handler, and somebody may have made up for it. */
  private boolean wasGivenUp(Run last) {
    return action.version() == 0
        && action.run().status() == Run.Status.FAILED
        && last.status() == Run.Status.FAILED
        && action.position().clock() <= setting.code().releases().numberedThrough()
        && !ruled.isReplaced()
        && ruled.run() == null;
  }

  /** There is nothing to keep. Who cited its answer is asked. */
  private Revision bundle() {
    Run first = action.run();
    long wrong =
        first.reads().citations().stream()
            .filter(read -> source.firstChange(List.of(read)) != null)
            .count();
    Reads reads = source.refresh(first.reads());
    source.pauseIfGuessed();
    String answer = wrong == 0 ? Bundle.INTACT : Bundle.spoilt(wrong, reads.remotes());
    return hearing.revision(
        new Run(
            first.status(),
            first.input(),
            answer,
            reads,
            List.of(),
            List.of(),
            List.of(),
            List.of()),
        null,
        false);
  }

  /** Its client was told no, and has acted on that. */
  private Revision stayRefused() {
    Run first = action.run();
    Program program = hearing.load(first.input());
    Run run =
        program instanceof Program.Missing
            ? null
            : execute(program, first.input(), source.forThrowaway());
    Reads reads = run == null ? source.refresh(first.reads()) : run.reads();
    return hearing.revision(
        first.withReads(first.input(), reads), null, run != null && run.isDone());
  }

  private Run execute(Program program, String input, DraftSource from) {
    Run run = setting.executor().run(action, input, program, from);
    from.pauseIfGuessed();
    hearing.view.bench.executions++;
    return run;
  }

  /** Once that is found, only a person's new input, or their word to run it, replays the action. */
  private boolean restsOnALostWrite() {
    for (Revision revision : stored.revisions().reversed()) {
      if (revision.doubt() != null && revision.doubt().cause() == Doubt.Cause.READ_LOST) {
        Ruled then = revision.verdicts().sum();
        return setting.rulings().checksLosses()
            || (then.edits().containsAll(ruled.edits()) && Objects.equals(then.run(), ruled.run()));
      }
    }
    return setting.rulings().checksLosses();
  }
}
