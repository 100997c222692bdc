package dev.unpick.core.replay;

import dev.unpick.core.exec.Patches;
import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Reproduction;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.PastRuns;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruled;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One action before the {@link Judge}: its past, its orders, and what has brought it in. */
final class Hearing {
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

  /** {@link Rework} may replace it. */
  PastRuns past;

  /** The first difference that was found. */
  Trigger trigger = new Trigger.Ruled();

  /** The cell that a question is about, if it is not the trigger's. */
  Trigger.@Nullable Read blamed;

  /** The offered input is null if the action is a call that its parent has withdrawn. */
  Hearing(KeyView view, Revised stored, @Nullable String offered, DraftSource source) {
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
    // A shaken repair's other rulings stand, so its run is reworked.
    Set<Long> ended =
        orders.endedReruns().stream()
            .filter(repair -> !rulings.shaken().contains(repair))
            .collect(Collectors.toSet());
    past = PastRuns.without(stored, offered, rulings.takenBack(), ended, orders.restored());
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

  /** Its last run may have come to hold again, which the reads of other code cannot tell. */
  boolean runsLaterCode() {
    return ruled.codeClock() != 0;
  }

  /** A chain stops at the limit, and at each double of it, until somebody lets it run on. */
  boolean isTooDeep(Origin.Called call) {
    int above = call.depth() - 1;
    return above >= Limits.REPLAY_DEPTH
        && (Integer.bitCount(above) == 1 || above > Limits.REPLAY_DEPTH_DOUBLED)
        && ruled.run() == null;
  }

  Program load(String input) {
    return setting
        .code()
        .forReplay(
            action,
            ruled.codeClock(),
            input,
            release -> !Reproduction.fails(setting.executor(), release, stored, source));
  }

  /** Whoever replaces an input vouches for it, so nothing is cited any more. */
  List<Reads.Remote> citations() {
    return ruled.isReplaced() ? List.of() : action.run().reads().citations();
  }

  /** The reads of a run, with what the action cites now. */
  Reads withCitations(Reads reads) {
    List<Reads.Remote> lookedUp = reads.remotes().stream().filter(read -> !read.cited()).toList();
    return new Reads(reads.rows(), reads.guards(), reads.scans(), lookedUp).citing(citations());
  }

  String subject() {
    if ((blamed == null ? trigger : blamed) instanceof Trigger.Read read) {
      return setting
          .catalog()
          .ofPartition(read.partition())
          .cellName(read.row().table(), read.cell());
    }
    return trigger instanceof Trigger.Ruled && published.doubt() != null
        ? published.doubt().subject()
        : "";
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
        past.voids(),
        past.reworked());
  }
}
