package dev.unpick.oracle;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an action in doubt is held, and at which results, as "Relapses" in
 * docs/internals/replay.md defines it. Where the record leaves several answers, it takes the
 * engine's and marks that as unproven.
 */
final class Hold {
  /**
   * The trial of the action.
   *
   * @param judging the judgement of the action if it had some published results
   * @param behind the kept run of an earlier doubt, under the values that were right then
   * @param recodedAt the order of the last repair that made or ended a patch of it, or 0
   */
  record Doubted(
      KeptRun kept,
      String input,
      Function<Run, Judgement> judging,
      Function<Revision, KeptRun> behind,
      long recodedAt) {}

  /** A kept run, with the results that it gave on the rows of its time. */
  private record Earlier(KeptRun kept, Run results) {}

  private enum Relapse {
    YES,
    NO,
    UNKNOWN
  }

  private final World world;
  private final Rulings rulings;
  private final Subject subject;
  private final Doubted doubted;
  private final List<Revision> revisions;
  private final Released released;

  Hold(World world, Rulings rulings, Subject subject, Doubted doubted) {
    this.world = world;
    this.rulings = rulings;
    this.subject = subject;
    this.doubted = doubted;
    revisions = subject.recorded().revisions();
    released = new Released(rulings, subject.recorded());
  }

  /** The judgement that it has on its kept run, unless it is held. */
  Judgement weigh(Judgement unheld) {
    if (revisions.size() < 2 || subject.action().isReported()) {
      return unheld;
    }
    List<Judgement> kept = keptHolds();
    if (unheld.kept()) {
      // A hold that was kept at just these results is the same answer.
      return kept.stream()
          .filter(it -> isClaimed(it) && Runs.sameResults(it.run(), unheld.run()))
          .findFirst()
          .orElse(unheld);
    }
    if (!kept.isEmpty()) {
      return choose(kept);
    }
    Revision latest = revisions.getLast();
    if (latest.relapses() && !rulings.mayHold(latest.repair())) {
      return unheld;
    }
    List<Judgement> right = at(revisions.size() - 1, unheld);
    // A call that only moves takes its revision along, and is not judged again.
    for (int index = revisions.size() - 2; right.stream().noneMatch(this::isClaimed); index--) {
      if (index < 0
          || rulings.moves.original(subject.id()) == null
          || !Objects.equals(revisions.get(index).doubt(), latest.doubt())) {
        break;
      }
      right = at(index, unheld);
    }
    return choose(right);
  }

  /** A keep of held results holds whenever its values come back. */
  private List<Judgement> keptHolds() {
    Orders.Standing orders = rulings.verdicts.about(subject);
    var found = new ArrayList<Judgement>();
    for (int index = 1; index < revisions.size() && found.isEmpty(); index++) {
      Doubt shown = revisions.get(index).doubt();
      if (shown != null && shown.held() && orders.keeps(shown.seen())) {
        List<Judgement> all = released.before(index).stream().flatMap(this::heldAfter).toList();
        all.stream()
            .filter(Judgement::kept)
            .forEach(it -> found.add(all.size() > 1 ? it.unproven() : it));
      }
    }
    return found;
  }

  /** All that may be right for the revision at a place. */
  private List<Judgement> at(int index, Judgement unheld) {
    var all = new ArrayList<Judgement>();
    for (List<Revision> past : released.before(index)) {
      Relapse relapse = relapse(index, past, unheld.run());
      if (relapse != Relapse.YES) {
        all.add(unheld);
      }
      if (relapse != Relapse.NO) {
        heldAfter(past).forEach(all::add);
      }
    }
    return all;
  }

  private Judgement choose(List<Judgement> possible) {
    Judgement chosen =
        possible.stream().filter(this::isClaimed).findFirst().orElse(possible.getLast());
    return possible.stream().allMatch(this::isClaimed) ? chosen : chosen.unproven();
  }

  private boolean isClaimed(Judgement one) {
    return one.isClaimedIn(subject.recorded());
  }

  private Relapse relapse(int index, List<Revision> past, Run results) {
    if (past.isEmpty() || !results.isDone() || isAccepted(index)) {
      return Relapse.NO;
    }
    Revision before = Released.standing(past);
    if (isOrdered(index, before) || had(results, past)) {
      return Relapse.NO;
    }
    long order = rulings.order(revisions.get(index).repair());
    return doubted.recodedAt > order ? Relapse.UNKNOWN : bringsBack(before, index);
  }

  private boolean isAccepted(int index) {
    Revision previous = revisions.get(index - 1);
    return previous.relapses()
        && rulings.wasAcceptedBy(previous.repair(), revisions.get(index).repair());
  }

  /** By an order about this very action, unless its last doubt was held. */
  private boolean isOrdered(int index, Revision before) {
    Revision now = revisions.get(index);
    return Stream.of(before, revisions.get(index - 1))
            .noneMatch(
                it ->
                    it.verdicts().sum().withoutKeeps().equals(now.verdicts().sum().withoutKeeps()))
        && revisions.subList(0, index).reversed().stream()
            .filter(it -> it.doubt() != null && !it.doubt().cause().isAside())
            .limit(1)
            .noneMatch(Revision::isHeld);
  }

  /** Whether it has these results, or had them when it was revoked or undone. */
  private static boolean had(Run results, List<Revision> past) {
    return past.reversed().stream()
        .dropWhile(it -> it.run().isCancelled() && it.offered() != null)
        .limit(1)
        .anyMatch(it -> Runs.sameResults(results, it.run()));
  }

  /** Whether the kept run has a wrong input, value or code on which a revision does not rest. */
  private Relapse bringsBack(Revision before, int index) {
    Run kept = doubted.kept.run();
    boolean hasWrongInput = !kept.input().equals(doubted.input);
    var wrong = view(Reads.NONE).differences(kept.reads());
    boolean hasWrongCode = doubted.kept.lacksOrderedCode();
    if (!hasWrongInput && !hasWrongCode && wrong.isEmpty()) {
      return Relapse.NO;
    }
    if (before.isHeld()) {
      return Relapse.YES;
    }
    Run rested = before.run();
    boolean hadRightCode = true;
    if (rested.isDone() && !before.isExecuted()) {
      Earlier earlier = behind(before);
      if (earlier == null) {
        return Relapse.UNKNOWN;
      }
      rested = earlier.kept.run();
      hadRightCode = !earlier.kept.lacksOrderedCode();
    }
    if ((hasWrongInput && !kept.input().equals(rested.input()))
        || !Collections.disjoint(wrong, view(rested.reads()).differences(kept.reads()))) {
      return Relapse.YES;
    }
    long repair = revisions.get(index).repair();
    if (!hasWrongCode || !hadRightCode || doubted.recodedAt == rulings.order(repair)) {
      return Relapse.NO;
    }
    // A redo may have made the patch again.
    return rulings.lost != null && rulings.lost.mayRepeatWork(repair)
        ? Relapse.UNKNOWN
        : Relapse.YES;
  }

  /** Null unless it gives that revision's results. Its orders may have been others then. */
  private @Nullable Earlier behind(Revision doubt) {
    KeptRun kept = doubted.behind.apply(doubt);
    Run results = KeptWrites.inDoubt(kept.run(), subject.action().run(), view(doubt.run().reads()));
    return Runs.sameResults(KeptWrites.onceKept(results), KeptWrites.onceKept(doubt.run()))
        ? new Earlier(kept, results)
        : null;
  }

  private View view(Reads then) {
    return new View(world, subject.partition(), List.of(then.uncited()));
  }

  /** What a hold after some released revisions may be. */
  private Stream<Judgement> heldAfter(List<Revision> past) {
    if (past.isEmpty()) {
      return Stream.empty();
    }
    Revision before = Released.standing(past);
    return (before.run().isDone() ? asWritten(before) : Stream.of(Run.CANCELLED))
        .map(doubted.judging)
        .map(it -> released.vouchesFor(before) ? it.onHold() : it.onHold().unproven());
  }

  /**
   * A keep has made an insert of each write that waited. It is that write again if its row is back.
   * After a keep inside a plan, only the kept run of that time tells which inserts those are.
   */
  private Stream<Run> asWritten(Revision before) {
    Run run = before.run();
    View now = view(Reads.NONE);
    if (before.isExecuted()
        || run.writes().stream().noneMatch(it -> it.isWholeRow() && now.row(it.row()).exists())) {
      return Stream.of(run);
    }
    Run shown =
        revisions.stream()
            .filter(Revision::awaitsDecision)
            .map(Revision::run)
            .filter(it -> Runs.sameResults(KeptWrites.onceKept(it), run))
            .findFirst()
            .orElse(null);
    if (shown == null && !before.isHeld() && !before.awaitsDecision()) {
      Earlier earlier = behind(before);
      shown = earlier == null ? null : earlier.results;
    }
    return shown != null
        ? Stream.of(KeptWrites.onRowsThatAreBack(run, shown, now))
        : Stream.of(run, KeptWrites.withAddsOf(subject.action().run(), run)).distinct();
  }
}
