package dev.unpick.model.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of an action's earlier runs its next revision can fall back on.
 *
 * @param offered the input that it is offered now
 * @param voids see {@link Revision#voids}
 * @param reworked see {@link Revision#reworked}
 */
public record PastRuns(
    Revised revised, @Nullable String offered, List<Long> voids, @Nullable Revision reworked) {
  /** As things stand. */
  public static PastRuns of(Revised revised) {
    return new PastRuns(revised, revised.offered(), List.of(), null);
  }

  /**
   * For a repair that takes others back. Their runs are void, and what they had made void counts
   * again. A later repair's run is reworked if it rests on them.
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
    var voids = new LinkedHashSet<Long>();
    for (Revision revision : all) {
      if (ended.contains(revision.repair())
          || takenBack.contains(revision.repair())
          || (!revision.isExecuted() && revision.voids().stream().anyMatch(restored::contains))) {
        voids.add(revision.repair());
      }
    }
    return new PastRuns(revised, offered, List.copyOf(voids), null);
  }

  /** With one more revision passed over. */
  public PastRuns without(Revision revision) {
    var more = new LinkedHashSet<>(voids);
    for (Revision each : revised.revisions()) {
      if (each.repair() == revision.repair()) {
        more.add(each.repair());
        more.addAll(each.voids());
      }
    }
    return new PastRuns(revised, offered, List.copyOf(more), null);
  }

  /** With a revision in place of the one that its repair made. */
  public PastRuns with(Revision other) {
    return new PastRuns(revised, offered, voids, other);
  }

  /** The last run that really executed and still counts: what a doubt keeps. Or else cancelled. */
  public Run last() {
    return lastExecuted().run();
  }

  /** The revision that has it. That of the first run is of repair 0. */
  public Revision lastExecuted() {
    return last(Revision::isExecuted);
  }

  /** The same, but for a run that was asked about as a fix by hand, whose reads say more. */
  public Run lastUnsuspected() {
    return last(Revision::isPlainRun).run();
  }

  /**
   * A call that was withdrawn, and then made with another input, is a new call. It is the old one
   * again once it is offered what that ran on.
   */
  private Revision last(Predicate<Revision> isWanted) {
    Run first = revised.action().run();
    if (revised.revisions().isEmpty() && reworked == null) {
      return unrevised(first);
    }
    var ended = new HashSet<>(voids);
    var instead = new HashMap<Long, Revision>();
    if (reworked != null) {
      instead.put(reworked.repair(), reworked);
    }
    var offers = new Offers(offered);
    List<Revision> all = revised.revisions();
    for (int index = all.size() - 1; index >= 0; index--) {
      Revision revision = all.get(index);
      if (ended.contains(revision.repair())) {
        continue;
      }
      ended.addAll(revision.voids());
      if (revision.reworked() != null) {
        instead.putIfAbsent(revision.reworked().repair(), revision.reworked());
      }
      // A withdrawal counts only for the repair that made it.
      if (revision.offered() != null || index == 0 || all.get(index - 1).offered() != null) {
        offers.before(revision.offered());
      }
      if (isWanted.test(revision)) {
        return offers.isSameCall(revision.offered())
            ? instead.getOrDefault(revision.repair(), revision)
            : unrevised(Run.CANCELLED);
      }
    }
    offers.before(first.input());
    return offers.isSameCall(first.input())
        ? instead.getOrDefault(0L, unrevised(first))
        : unrevised(Run.CANCELLED);
  }

  /** What an action has been offered, from now backwards. */
  private static final class Offers {
    /** Since it last became a new call. */
    private final Set<String> recent = new HashSet<>();

    private @Nullable String later;
    private boolean withdrawn;
    private boolean renewed;

    Offers(@Nullable String now) {
      before(now);
    }

    void before(@Nullable String offer) {
      if (offer == null) {
        withdrawn = later != null;
        return;
      }
      renewed |= withdrawn && !offer.equals(later);
      withdrawn = false;
      later = offer;
      if (!renewed) {
        recent.add(offer);
      }
    }

    boolean isSameCall(@Nullable String offer) {
      return !renewed || recent.contains(offer);
    }
  }

  private static Revision unrevised(Run run) {
    return Revision.of(0, run.input(), VerdictLog.NONE, run);
  }
}
