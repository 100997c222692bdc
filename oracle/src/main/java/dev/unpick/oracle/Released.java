package dev.unpick.oracle;

import dev.unpick.model.Value;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Which of an action's revisions its receivers were allowed to get. It goes by the coordinator's
 * record of the repairs that were withheld, and not by the marks on the revisions.
 */
final class Released {
  private final Rulings rulings;
  private final Revised action;

  /** By the place of a revision, what had been released when it was made. */
  private final List<List<Revision>> known = new ArrayList<>(List.of(List.of()));

  Released(Rulings rulings, Revised action) {
    this.rulings = rulings;
    this.action = action;
  }

  /**
   * Those that had been when the revision at a place was made. That is one list, unless the record
   * is lacking. Then any earlier revision may have been the last.
   */
  List<List<Revision>> before(int index) {
    List<Revision> all = action.revisions();
    while (known.size() <= index) {
      List<Long> withheld = rulings.withheldBefore(all.get(known.size()).repair());
      if (withheld == null) {
        return IntStream.rangeClosed(0, index).mapToObj(it -> all.subList(0, it)).toList();
      }
      known.add(under(withheld));
    }
    return List.of(known.get(index));
  }

  /** What is released of the revisions so far. One that was not when it was replaced never is. */
  private List<Revision> under(List<Long> withheld) {
    var released = new ArrayList<Revision>();
    var since = new ArrayList<Revision>();
    for (int index = 0; index < known.size(); index++) {
      Revision revision = action.revisions().get(index);
      since.add(revision);
      Run allowed = released.isEmpty() ? action.action().run() : released.getLast().run();
      if (!waits(since, allowed, withheld)
          && (index == known.size() - 1 || known.get(index + 1).contains(revision))) {
        released.add(revision);
        since.clear();
      }
    }
    return released;
  }

  /**
   * Whether a withheld repair has a part in how the last of some revisions differs from what was
   * allowed: in its outside effects if those differ, and otherwise in any result. A change that has
   * been changed back has no part.
   */
  private static boolean waits(List<Revision> since, Run allowed, List<Long> withheld) {
    BiPredicate<Run, Run> same =
        since.getLast().run().effects().equals(allowed.effects())
            ? Runs::sameResults
            : (one, other) -> one.effects().equals(other.effects());
    int at = since.size() - 1;
    while (at >= 0 && !same.test(since.get(at).run(), allowed)) {
      Revision revision = since.get(at);
      if (withheld.contains(revision.repair())) {
        return true;
      }
      at =
          IntStream.range(0, at)
              .filter(earlier -> same.test(since.get(earlier).run(), revision.run()))
              .max()
              .orElse(at - 1);
    }
    return false;
  }

  /** The revision whose results a hold keeps. One that was held when it was undone comes back. */
  static Revision standing(List<Revision> released) {
    return released.reversed().stream()
        .filter(it -> !it.run().isCancelled())
        .findFirst()
        .filter(Revision::isHeld)
        .orElse(released.getLast());
  }

  /** Whether a revision is no hold, or one of results that go back to a released revision. */
  boolean vouchesFor(Revision revision) {
    if (!revision.isHeld()) {
      return true;
    }
    List<Revision> all = action.revisions();
    for (int index = 1; index <= all.indexOf(revision); index++) {
      List<List<Revision>> pasts = before(index);
      if (all.get(index).isHeld()
          && isMadeOf(revision.run(), all.get(index).run())
          && pasts.size() == 1
          && !pasts.getFirst().isEmpty()) {
        Revision source = standing(pasts.getFirst());
        if (!source.isHeld() && isMadeOf(revision.run(), source.run())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether some results are others, but for what depends on the rows that their writes meet. */
  static boolean isMadeOf(Run held, Run source) {
    if (!held.isDone() || !source.isDone()) {
      return held.isDone() == source.isDone();
    }
    return Runs.sameResults(held.withWrites(List.of()), source.withWrites(List.of()))
        && fields(source).containsAll(fields(held));
  }

  private static List<List<Object>> fields(Run run) {
    return run.writes().stream()
        .map(it -> List.<Object>of(it.row(), it.values().with(0, Value.Missing.ABSENT)))
        .toList();
  }
}
