package dev.unpick.core.replay;

import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a kept run from bringing back a value that an earlier repair had put right, until an
 * operator accepts that. "Relapses" in docs/internals/replay.md has the rule.
 */
final class Relapse {
  private Relapse() {}

  /** The run whose results stand instead of those of a kept run, or null if it is no relapse. */
  static @Nullable Run heldRun(ReplayContext replayContext, KeptRun kept, Run results) {
    RelapseRulings rulings = replayContext.setting.rulings().relapses();
    List<Revision> past = rulings.released(replayContext.stored);
    Revision published = replayContext.published;
    // A transaction has no results but those that its database has recorded.
    if (past.isEmpty()
        || !results.isDone()
        || replayContext.action.isReported()
        || (published.relapses() && rulings.accepted().contains(published.repair()))) {
      return null;
    }
    // One that was held when it was cancelled comes back as it was.
    Revision before =
        past.reversed().stream()
            .filter(it -> !it.run().isCancelled())
            .findFirst()
            .filter(Revision::isHeld)
            .orElseGet(() -> SideQuestions.plain(past.getLast()));
    List<Revision> all = replayContext.stored.revisions();
    if ((isOrdered(replayContext, before) && !wasLastDoubtHeld(all))
        || had(results, past)
        || !kept.bringsBackAWrongValue(before)) {
      return null;
    }
    return kept.withNotes(resultsOf(before, all), before);
  }

  /** The held results that somebody has kept, the latest first. Each is for the values of then. */
  static List<Run> keptRuns(ReplayContext replayContext) {
    List<Revision> past = replayContext.stored.revisions();
    var seen = new HashSet<Long>();
    return past.reversed().stream()
        .filter(it -> it.isHeld() && replayContext.ruled.keeps(seenOf(it)) && seen.add(seenOf(it)))
        .map(it -> resultsOf(it, past))
        .toList();
  }

  /** They start from what was first shown, since a keep turns a write into an insert. */
  private static Run resultsOf(Revision revision, List<Revision> past) {
    Run run =
        past.stream().filter(it -> areOneDoubt(it, revision)).findFirst().orElse(revision).run();
    if (!run.isDone()) {
      return Run.CANCELLED;
    }
    return revision.isHeld() || revision.awaitsDecision() ? run : KeptWrites.kept(run);
  }

  private static boolean areOneDoubt(Revision one, Revision other) {
    return Stream.of(one, other).noneMatch(it -> it.isExecuted() || it.run().isCancelled())
        && one.isHeld() == other.isHeld()
        && seenOf(one) == seenOf(other);
  }

  private static long seenOf(Revision held) {
    return Objects.requireNonNull(held.doubt()).seen();
  }

  /** An order about this very action is what brings the value back. */
  private static boolean isOrdered(ReplayContext replayContext, Revision before) {
    LogChange orders = replayContext.orders;
    return !orders.changesOnlyKeeps()
        && !new LogChange(List.of(), before.verdicts(), orders.after()).changesOnlyKeeps();
  }

  /** An answer that fails, or is reopened, accepts no relapse. */
  private static boolean wasLastDoubtHeld(List<Revision> past) {
    return past.reversed().stream()
        .filter(it -> SideQuestions.plain(it).doubt() != null)
        .limit(1)
        .anyMatch(Revision::isHeld);
  }

  /** Whether it has these results, or had them when it was revoked or undone. */
  private static boolean had(Run results, List<Revision> past) {
    return past.reversed().stream()
        .dropWhile(it -> it.run().isCancelled() && it.offered() != null)
        .limit(1)
        .anyMatch(it -> Outcomes.results(results).equals(Outcomes.results(it.run())));
  }

  /** Whether a hold is judged again, though nothing else has changed. A redo must count its own. */
  static boolean isDueAgain(ReplayContext replayContext) {
    RulingSet rulings = replayContext.setting.rulings();
    long holder = replayContext.published.repair();
    return replayContext.published.relapses()
        && (holder == rulings.repair() || rulings.relapses().revisited().contains(holder));
  }
}
