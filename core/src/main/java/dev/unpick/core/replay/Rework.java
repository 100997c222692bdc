package dev.unpick.core.replay;

import dev.unpick.core.exec.Program;
import dev.unpick.model.Cells;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Works out the run that a doubt keeps, where the last one rests on something that is taken back,
 * or on code that is patched. It is made again on what it saw then, but without that. If it would
 * not have succeeded, the run before it is next.
 */
final class Rework {
  private final Hearing hearing;
  private final List<Revision> revisions;
  private final Set<Long> takenBack;
  private final Set<Long> shaken;
  private boolean applied;

  Rework(Hearing hearing) {
    this.hearing = hearing;
    revisions = hearing.stored.revisions();
    takenBack = hearing.setting.rulings().takenBack();
    shaken = hearing.setting.rulings().shaken();
  }

  boolean isDue() {
    return takesBack() || recodes() || !earlyInputs().isEmpty();
  }

  /** In a redo, the inputs with which it had run before a later repair put it in doubt. */
  private List<VerdictLog.Entry> earlyInputs() {
    RulingSet rulings = hearing.setting.rulings();
    return rulings.redone().isEmpty() || !hearing.published.isExecuted()
        ? List.of()
        : hearing.orders.newInputs().stream()
            .filter(each -> rulings.precedesDoubts(each.repair(), hearing.action))
            .toList();
  }

  private boolean takesBack() {
    return !revisions.isEmpty()
        && !(takenBack.isEmpty()
            && revisions.stream().noneMatch(this::isShaken)
            && hearing.orders.endedReruns().isEmpty()
            && hearing.orders.restored().isEmpty());
  }

  /** A patch reaches only the last run, and none of an action that is cancelled. */
  private boolean recodes() {
    return !hearing.isCancelled()
        && (hearing.isRecoded()
            || (!hearing.patches.isEmpty()
                && (takesBack() || hearing.published.run().isCancelled())));
  }

  /** Gives the hearing its past, once. Returns whether that has changed it. */
  boolean apply() {
    if (applied || !isDue()) {
      return false;
    }
    applied = true;
    PastRuns before = hearing.past;
    hearing.past = from(before);
    return !hearing.past.equals(before);
  }

  private PastRuns from(PastRuns start) {
    PastRuns past = start;
    while (past.last().isDone()) {
      Revision last = past.lastExecuted();
      int index = indexOf(last);
      boolean follows =
          revisions.subList(0, index + 1).stream()
              .anyMatch(each -> isTakenBack(each) || isShaken(each));
      var world = new EarlierWorld(hearing, last, index, follows || mayRestUnseen(last));
      VerdictLog log =
          logOf(last, index)
              .plus(earlyInputs(), hearing.setting.rulings().service(), hearing.action);
      Ruled ruled = log.sum();
      String offeredThen = world.offered(hearing.offered);
      String input = ruled.input(offeredThen);
      Ruled then = last.verdicts().sum();
      boolean differs =
          takesBack()
              && (!input.equals(last.run().input())
                  || ruled.codeClock() != then.codeClock()
                  || world.differs());
      boolean mayRun =
          mayRun(last, ruled, world)
              && !((differs || !ruled.edits().equals(then.edits()))
                  && isFactWithoutLeave(past, last, log));
      boolean rests = differs || (takesBack() && !mayRun);
      if (rests && index < 0 && input.equals(last.run().input())) {
        return start; // Its very first run rests on it, so there is nothing better to go back to.
      }
      if (!rests && !recodes() && earlyInputs().isEmpty()) {
        return past;
      }
      Program program = hearing.load(input);
      Run run =
          mayRun && !(program instanceof Program.Missing)
              ? run(program, input, ruled, world)
              : null;
      if (run != null && run.isDone()) {
        return rests || !Outcomes.results(run).equals(Outcomes.results(last.run()))
            ? past.with(Revision.of(last.repair(), offeredThen, log, run))
            : past;
      }
      if (index < 0 || !(rests || (run != null && ranOnEndedPatch(follows)))) {
        return past;
      }
      past = past.without(last);
    }
    return past;
  }

  /** For a run that its code no longer lets succeed. Another patch may be to blame for that. */
  private boolean ranOnEndedPatch(boolean followsTakenBack) {
    Set<Long> own = hearing.setting.rulings().recoders();
    return hearing.patches.stream().anyMatch(each -> own.contains(each.endedBy()))
        && (followsTakenBack || hearing.patches.stream().allMatch(each -> each.endedBy() != 0));
  }

  /** Its place among the revisions, or -1 for the first run. */
  private int indexOf(Revision revision) {
    int index = revisions.size() - 1;
    while (index >= 0 && revisions.get(index).repair() != revision.repair()) {
      index--;
    }
    return index;
  }

  private boolean isTakenBack(Revision revision) {
    return takenBack.contains(revision.repair());
  }

  private boolean isShaken(Revision revision) {
    return shaken.contains(revision.repair());
  }

  private boolean isFact(Run run) {
    return !run.isCancelled() && hearing.load(run.input()).isFact();
  }

  /** A fact that was recorded runs on other values only in a repair that gives it an input. */
  private boolean isFactWithoutLeave(PastRuns past, Revision last, VerdictLog standing) {
    return last.repair() != 0
        && isFact(last.run())
        && !hasInputFrom(last.repair(), standing)
        && (hasInputFrom(last.repair(), last.verdicts()) || past.without(last).last().isDone());
  }

  private static boolean hasInputFrom(long repair, VerdictLog log) {
    return log.inForce().stream()
        .anyMatch(each -> each.repair() == repair && !each.verdict().input().isEmpty());
  }

  /**
   * A run can read a repair's values though that never touched the action. No fact is redone so.
   */
  private boolean mayRestUnseen(Revision last) {
    return !takenBack.isEmpty()
        && !hearing.setting.rulings().revokesToo()
        && revisions.stream().noneMatch(this::isTakenBack)
        && !isFact(last.run());
  }

  /** The orders that had been given by then, as far as they still hold. */
  private VerdictLog logOf(Revision last, int index) {
    var upToIt = new ArrayList<>(revisions.subList(0, Math.max(0, index)));
    upToIt.add(last);
    return new Revised(hearing.action, upToIt, null).verdicts().markedAs(hearing.orders.after());
  }

  /** Whether its repair would have run it at all, and not cancelled it or asked. */
  private boolean mayRun(Revision last, Ruled ruled, EarlierWorld world) {
    if (ruled.isCancelled() || ruled.isReplaced()) {
      return !ruled.isCancelled();
    }
    Ruled then = last.verdicts().sum();
    boolean lostItsLeave =
        last.repair() != 0 && (then.isReplaced() || then.run() != null) && ruled.run() == null;
    return !(lostItsLeave && needsLeave(last))
        && world.shows(hearing.action.run().reads().citations());
  }

  /** Whether no repair runs it on other values unless somebody says so. */
  private boolean needsLeave(Revision last) {
    return (hearing.patches.isEmpty() && isFact(last.run()))
        || (hearing.action.origin() instanceof Origin.Called call && hearing.isTooDeep(call))
        || hearing.setting.code().needsStandIn(hearing.action);
  }

  private Run run(Program program, String input, Ruled ruled, EarlierWorld world) {
    Run run = hearing.setting.executor().run(hearing.action, input, program, world);
    hearing.source.pauseIfGuessed();
    hearing.view.bench.executions++;
    List<Write> writes =
        run.writes().stream()
            .map(
                write ->
                    write.withBefore(
                        write.isWholeRow() ? Cells.of(world.cell(write.row(), 0)) : Cells.EMPTY))
            .toList();
    return hearing
        .source
        .place(run)
        .withWrites(writes)
        .withReads(
            input,
            run.reads()
                .citing(ruled.isReplaced() ? List.of() : hearing.action.run().reads().citations()));
  }
}
