package dev.unpick.core.replay;

import dev.unpick.core.exec.Code;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Reproduction;
import dev.unpick.core.exec.Source;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One action before the {@link Judge}: its record, its orders, and what has brought it in. */
final class ReplayContext {
  final KeyView view;
  final Setting setting;
  final Revised stored;
  final Action action;
  final Revision published;
  final @Nullable String offered;
  final LogChange orders;
  final Ruled ruled;

  final DraftSource source;
  final List<Patches.Entry> patches;

  /** The first difference that was found. */
  Trigger trigger = new Trigger.Ruled();

  /** The offered input is null if the action is a call that its parent has withdrawn. */
  ReplayContext(KeyView view, Revised stored, @Nullable String offered, DraftSource source) {
    this.view = view;
    setting = view.setting;
    this.source = source;
    this.stored = stored;
    this.offered = offered;
    action = stored.action();
    published = SideQuestions.plain(stored.standing());
    RulingSet rulings = setting.rulings();
    orders =
        LogChange.of(
            stored,
            rulings.given(view.bench.store, setting.epoch(), source.places()),
            rulings.service());
    ruled = orders.after().sum();
    patches = setting.code().patchesOf(action, ruled.codeClock());
  }

  boolean isCancelled() {
    return offered == null || setting.rulings().revokes(action) || ruled.isCancelled();
  }

  /** Whether this very repair gives it other code. */
  boolean isRecoded() {
    Set<Long> own = setting.rulings().recoders();
    return !patches.isEmpty()
        && patches.stream()
            .anyMatch(each -> own.contains(each.madeBy()) || own.contains(each.endedBy()));
  }

  /** Whether a patch or a decision gives it other code than that of its time. */
  boolean hasOtherCode() {
    return ruled.codeClock() != 0 || isPatched();
  }

  /** Whether its own code has been found faulty, even if a decision has since given it a third. */
  boolean isPatched() {
    return !patches.isEmpty() && patches.stream().anyMatch(patch -> patch.endedBy() == 0);
  }

  /** A chain stops at the limit, and at each double of it, until somebody lets it run on. */
  boolean isTooDeep() {
    int above = action.origin() instanceof Origin.Called call ? call.depth() - 1 : 0;
    return above >= Limits.REPLAY_DEPTH
        && (Integer.bitCount(above) == 1 || above > Limits.REPLAY_DEPTH_DOUBLED)
        && !ruled.letsRun();
  }

  Program load(String input) {
    return load(setting.code(), ruled.codeClock(), input);
  }

  private Program load(Code code, long decided, String input) {
    return code.forReplay(
        action,
        decided,
        input,
        release -> !Reproduction.fails(setting.executor(), release, stored, source));
  }

  /** Whether its own code no longer does what the record says. */
  boolean strays(Program program) {
    return !hasOtherCode() && Reproduction.strays(setting.executor(), program, stored, source);
  }

  /** Whether later code stands in for its own, on nobody's word. */
  boolean onlyStandsIn(Program program) {
    return setting.code().needsStandIn(action) && !program.isReadOnly() && !ruled.letsRun();
  }

  /** The code of its time, whatever has been ordered. */
  Program loadOwn(String input) {
    return load(setting.code().with(Patches.NONE), 0, input);
  }

  /** Runs it on some data, which takes its serial numbers from a draft's source. */
  Run execute(Program program, String input, Source data, DraftSource serials) {
    Run run = setting.executor().run(action, input, program, data);
    serials.pauseIfGuessed();
    view.bench.executions++;
    return run;
  }

  /** None once somebody vouches for its input. */
  List<Reads.Remote> citations() {
    List<Reads.Remote> cited = action.run().reads().citations();
    return cited.isEmpty() || ruled.isVouchedFor() || hasLostCitationsToAnAmendment()
        ? List.of()
        : cited;
  }

  /** Up to release 0.7.0 each amendment dropped them, and did not say whether it was an answer. */
  private boolean hasLostCitationsToAnAmendment() {
    for (Revision revision : stored.revisions()) {
      Ruled then = revision.verdicts().sum();
      if (revision.run().isDone()
          && revision.run().reads().citations().isEmpty()
          && !then.isVouchedFor()
          && !Collections.disjoint(then.edits(), ruled.edits())) {
        return true;
      }
    }
    return false;
  }

  /** The reads of a run, with what the action cites now. */
  Reads withCitations(Reads reads) {
    return reads.uncited().citing(citations());
  }

  Revision revision(Run run, @Nullable Doubt doubt, boolean wouldSucceed) {
    return new Revision(
        setting.rulings().repair(),
        offered,
        orders.after(),
        run,
        doubt,
        wouldSucceed,
        trigger,
        setting.rulings().relapses().withholdsLast(stored));
  }
}
