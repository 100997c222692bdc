package dev.unpick.model.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of an action's earlier runs its next revision can fall back on.
 *
 * @param offered the input that it is offered now
 * @param voids see {@link Revision#voids}
 */
public record PastRuns(Revised revised, @Nullable String offered, List<Long> voids) {
  /** As things stand. */
  public static PastRuns of(Revised revised) {
    return new PastRuns(revised, revised.offered(), List.of());
  }

  /**
   * For a repair that takes others back. Their runs are void, and what they had made void counts
   * again. Later runs are void if such a repair had let the action succeed at all. So is that of a
   * single later repair, since the action is now judged as that would have. Any others count: to go
   * back behind them could bring back a value that they removed.
   *
   * @param ended the repairs whose verdict to run it, or to change its input, no longer holds
   * @param restored those whose verdict holds again
   */
  public static PastRuns without(
      Revised revised,
      @Nullable String offered,
      Set<Long> takenBack,
      Set<Long> ended,
      Set<Long> restored) {
    List<Revision> all =
        takenBack.isEmpty() && ended.isEmpty() && restored.isEmpty()
            ? List.of()
            : revised.revisions();
    var voids = new ArrayList<Long>();
    boolean resting = false;
    boolean succeeded = revised.action().run().isDone();
    for (int index = 0; index < all.size(); index++) {
      Revision revision = all.get(index);
      boolean succeeds = revision.isExecuted() && revision.run().isDone();
      if (ended.contains(revision.repair()) || takenBack.contains(revision.repair())) {
        voids.add(revision.repair());
        resting |= revision.isExecuted() && ((succeeds && !succeeded) || index == all.size() - 2);
      } else if (resting) {
        voids.add(revision.repair());
        voids.addAll(revision.voids());
      } else if (!revision.isExecuted() && revision.voids().stream().anyMatch(restored::contains)) {
        voids.add(revision.repair());
      }
      succeeded = succeeds;
    }
    return new PastRuns(revised, offered, List.copyOf(voids));
  }

  /** The last run that really executed and still counts: what a doubt keeps. Or else cancelled. */
  public Run last() {
    return last(Revision::isExecuted);
  }

  /** The same, but for a run that was asked about as a fix by hand, whose reads say more. */
  public Run lastUnsuspected() {
    return last(Revision::isPlainRun);
  }

  /** A call that was withdrawn, and then made with another input, is a new call. */
  private Run last(Predicate<Revision> isWanted) {
    Set<Long> ended = revised.revisions().isEmpty() ? Set.of() : new HashSet<>(voids);
    String later = offered;
    boolean withdrawn = false;
    for (Revision revision : revised.revisions().reversed()) {
      boolean counts = !ended.contains(revision.repair());
      if (counts) {
        ended.addAll(revision.voids());
      }
      if (counts && revision.offered() == null) {
        withdrawn = later != null;
      } else if (counts) {
        if (withdrawn && !Objects.equals(later, revision.offered())) {
          return Run.CANCELLED;
        }
        if (isWanted.test(revision)) {
          return revision.run();
        }
        later = revision.offered();
        withdrawn = false;
      }
    }
    Run first = revised.action().run();
    return withdrawn && !first.input().equals(later) ? Run.CANCELLED : first;
  }
}
