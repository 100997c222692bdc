package dev.unpick.core.coordinator;

import dev.unpick.core.control.Overtaking;
import dev.unpick.core.control.Report;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.api.Turn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets small repairs go before the one that is publishing, one at a time, and has small plans
 * drafted beside it. Why one may not is not stored, so a new leader tries each once more.
 */
final class Overtakers {
  /** Most repairs are over sooner, and overtaking them would gain nothing. */
  private static final long GRACE_MICROS = 200_000;

  private static final long DRAFTING_MICROS = 10_000_000;

  /** For this long at most it turns live writes away without having published. */
  private static final long STARTING_MICROS = 2_000_000;

  private static final long RETRY_MICROS = 500_000;
  private static final int MAX_DOUBLINGS = 8;

  /** Publishing outdates the plans beside it, so they get this long to be drafted and read. */
  private static final long PLANS_MICROS = 1_000_000;

  private final RepairStore repairStore;
  private final Reports reports;
  private final SecondApproval second;
  private final PlanSlots slots;
  private final Scheduler scheduler;
  private final OrderConflicts conflicts;
  private final Function<Repair, @Nullable RepairProgress> courses;

  /** By repair, how it has fared beside the epoch that is publishing. */
  private final Map<Long, Tries> tries = new HashMap<>();

  private long aheadEpoch;
  private long aheadSince;

  // When the last overtaker began to hold the one ahead up, and when it was last seen to.
  private long heldFrom;
  private long heldUntil;

  private boolean plansWereOutdated;

  /** As of this step. */
  private Set<Integer> silent = Set.of();

  private static final class Tries {
    /** Null unless it has to wait. */
    @Nullable Turn refusal;

    Set<Integer> awaited = Set.of();
    int failures;

    /** When it began to be drafted, was started, or was given up. */
    long since;

    /** The approval under which it was compared with those before it. */
    long comparedAt = -1;
  }

  Overtakers(
      RepairStore repairStore,
      Reports reports,
      SecondApproval second,
      PlanSlots slots,
      Scheduler scheduler,
      Function<Repair, @Nullable RepairProgress> courses) {
    this.repairStore = repairStore;
    this.reports = reports;
    this.second = second;
    this.slots = slots;
    this.scheduler = scheduler;
    this.courses = courses;
    conflicts = new OrderConflicts(repairStore.verdicts());
    // The frontier that they were compared with is no longer known.
    repairStore
        .attempts()
        .keepDrafts(repair -> !repair.overtakes() || repair.phase().mayHavePublished());
  }

  private @Nullable Repair ahead() {
    Collection<Repair> approved = repairStore.approved();
    Repair overtaker = repairStore.overtaker();
    Repair first = approved.stream().filter(it -> !it.equals(overtaker)).findFirst().orElse(null);
    if (first == null || first.attempt == null || first.overtakes()) {
      return null;
    }
    // Drafting an applied plan again takes about as long as publishing it.
    boolean holdsOthersUp =
        overtaker != null
            ? isBeside(overtaker, first)
            : (approved.size() > 1 && scheduler.isChecking(first));
    return (first.phase().isApplying() || holdsOthersUp) ? first : null;
  }

  /** Drops the drafts that are beside a repair which no longer publishes. */
  void dropOrphans() {
    Repair ahead = ahead();
    repairStore
        .attempts()
        .keepDrafts(
            repair ->
                !repair.overtakes()
                    || repair.phase().mayHavePublished()
                    || (ahead != null && isBeside(repair, ahead)));
  }

  private static boolean isBeside(Repair repair, Repair ahead) {
    return repair.attempt != null && Objects.equals(repair.attempt.ahead(), ahead.epoch());
  }

  /** Call it in each step, after the frontiers have been worked out. */
  void run(long now) {
    hearFromStragglers();
    dropOrphans();
    Repair ahead = ahead();
    if (ahead == null || ahead.epoch() != aheadEpoch) {
      aheadEpoch = ahead == null ? 0 : ahead.epoch();
      aheadSince = now;
      tries.clear();
    }
    if (ahead == null || Math.abs(now - aheadSince) < GRACE_MICROS) {
      return;
    }
    silent = reports.absent(now);
    for (Repair repair : repairStore.openInHand()) {
      if (repair.overtakes() && !repair.phase().mayHavePublished()) {
        review(repair, ahead, now);
      }
    }
    if (repairStore.overtaker() != null) {
      heldUntil = now;
      return;
    }
    repairStore.attempts().keepDrafts(repair -> repair.equals(ahead) || repair.overtakes());
    Repair next =
        repairStore.approved().stream()
            .filter(repair -> repair.phase() == Phase.QUEUED && !repair.equals(ahead))
            .filter(repair -> mayTry(repair, ahead, now))
            .findFirst()
            .orElse(null);
    if (next != null && isReady(next, now)) {
      plansWereOutdated =
          !repairStore.inHand(it -> it.phase() == Phase.PLAN && it.overtakes()).isEmpty();
      repairStore.attempts().keepDrafts(repair -> repair.equals(ahead) || repair.equals(next));
      repairStore.attempts().start(next);
      triesOf(next).since = now;
      heldFrom = now;
      heldUntil = now;
      return;
    }
    var drafted = new ArrayList<>(slots.choose(plan -> mayTry(plan, ahead, now)));
    if (next != null) {
      drafted.addFirst(next);
    }
    repairStore.attempts().keepDrafts(repair -> repair.equals(ahead) || drafted.contains(repair));
    for (Repair repair : drafted) {
      if (repair.attempt == null) {
        triesOf(repair).since = now;
        repairStore.attempts().draftBeside(repair, ahead);
      }
    }
  }

  private Tries triesOf(Repair repair) {
    return tries.computeIfAbsent(repair.id, _ -> new Tries());
  }

  private boolean mayTry(Repair repair, Repair ahead, long now) {
    Tries made = triesOf(repair);
    if (made.refusal != null && hasLapsed(made.refusal, made.awaited)) {
      made.refusal = null;
      made.comparedAt = -1;
    }
    if (made.refusal == null && made.comparedAt != repair.approval) {
      made.comparedAt = repair.approval;
      made.refusal = compare(repair, ahead);
    }
    long pause =
        made.failures == 0 ? 0 : RETRY_MICROS << Math.min(made.failures - 1, MAX_DOUBLINGS);
    return made.refusal == null && (repair.attempt != null || Math.abs(now - made.since) >= pause);
  }

  private boolean hasLapsed(Turn refusal, Set<Integer> awaited) {
    return !repairStore.is(refusal.ahead(), Phase::isApproved)
        || (refusal.reason() == Turn.Reason.ABSENT_SERVICE && !silent.containsAll(awaited));
  }

  /** Null unless its orders alone show that it has to wait. */
  private @Nullable Turn compare(Repair repair, Repair ahead) {
    if (repair.verdicts() > Overtaking.MAX_ACTIONS) {
      return Turn.of(ahead.id, Turn.Reason.TOO_LARGE);
    }
    // One approver has let the repair ahead go for its size, which must then not change.
    if (second.isLacking(ahead) || repair.isWithheld()) {
      return Turn.of(ahead.id, Turn.Reason.RELATED_ORDER);
    }
    return (repair.phase() == Phase.PLAN ? Stream.of(ahead) : repairStore.approved().stream())
        .takeWhile(earlier -> !earlier.equals(repair))
        .filter(conflicts.mustPrecede(repair))
        .map(earlier -> Turn.of(earlier.id, Turn.Reason.RELATED_ORDER))
        .findFirst()
        .orElse(null);
  }

  /** The one ahead gets at least as long to itself as it was last held up. */
  private boolean isReady(Repair next, long now) {
    RepairProgress course = courses.apply(next);
    long rest =
        Math.clamp(heldUntil - heldFrom, plansWereOutdated ? PLANS_MICROS : 0, STARTING_MICROS);
    return course != null
        && course.hasCaughtUp()
        && !repairStore.mayHaveOutgrown(next)
        && !second.mustSize(next)
        && Math.abs(now - heldUntil) >= rest;
  }

  /** Gives up an attempt that cannot get to publish. */
  private void review(Repair repair, Repair ahead, long now) {
    RepairProgress course = courses.apply(repair);
    if (course == null) {
      return;
    }
    Tries made = triesOf(repair);
    Set<Overtaking.Obstacle> obstacles = obstaclesOf(repair);
    boolean approved = repair.phase().isApproved();
    long limit = repair.phase().isApplying() ? STARTING_MICROS : DRAFTING_MICROS;
    if (obstacles.contains(Overtaking.Obstacle.SHARED_VALUE)) {
      made.refusal = Turn.of(ahead.id, Turn.Reason.SHARED_VALUE);
    } else if (obstacles.contains(Overtaking.Obstacle.TOO_LARGE)
        || RepairProgress.sum(course.shares(), Tally::actionCount) > Overtaking.MAX_ACTIONS) {
      made.refusal = Turn.of(ahead.id, Turn.Reason.TOO_LARGE);
    } else if (approved && course.outage() != null && !second.mustSize(repair)) {
      made.refusal = Turn.of(ahead.id, Turn.Reason.ABSENT_SERVICE);
      made.awaited = silent;
    } else if (approved && Math.abs(now - made.since) > limit) {
      made.failures++;
    } else {
      made.since = approved ? made.since : now;
      return;
    }
    made.since = now;
    repairStore.attempts().redraft(repair);
  }

  private Set<Overtaking.Obstacle> obstaclesOf(Repair repair) {
    return reports.partitions().stream()
        .map(reports::of)
        .map(report -> report == null ? null : report.obstacles().get(repair.epoch()))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** Call it in the step that lets an overtaker publish. It then counts as the earlier repair. */
  void publishes(Repair repair) {
    // Its approval may have lapsed in this very step.
    Repair ahead = repairStore.inHand(it -> it.attempt != null && isBeside(repair, it)).getFirst();
    repair.overtook = ahead.id;
    if (ahead.phase().isApplying()) {
      repairStore.attempts().swapTurns(repair, ahead);
    }
  }

  /**
   * Returns whether an overtaker's epoch ends without some absent partitions. Each has stored its
   * whole draft and lets nothing join it, so it can publish by itself when it is back.
   */
  boolean endsWithoutStragglers(Repair repair, RepairProgress course, long now) {
    Repair ahead = ahead();
    if (!repair.overtakes()
        || !repair.phase().mayHavePublished()
        || (ahead != null && ahead.overtakenIn.containsValue(repair.epoch()))) {
      return false;
    }
    return repair.unfinishedIn.addAll(course.stragglers(now));
  }

  private void hearFromStragglers() {
    for (Repair repair : repairStore.unfinished()) {
      if (repair.unfinishedIn.removeIf(
          partition -> {
            Report report = reports.of(partition);
            return report != null && report.lastDone() >= repair.epoch();
          })) {
        repairStore.noteVotes(
            repair, repair.shares.stream().map(it -> asPublished(repair, it)).toList());
        repairStore.save(repair);
      }
    }
  }

  /** A straggler closes the epoch by itself, so no report of its own has the last count. */
  private static RepairView.Share asPublished(Repair repair, RepairView.Share share) {
    return repair.unfinishedIn.contains(share.partition())
        ? share
        : new RepairView.Share(
            share.partition(), share.epoch(), share.tally().allPublished(), share.uncounted());
  }

  /** What operators are told. */
  @Nullable Turn turnOf(Repair repair) {
    if (repair.overtook != null) {
      return Turn.of(repair.overtook, Turn.Reason.OVERTAKES);
    }
    Repair ahead = repair.phase().isOpen() ? ahead() : null;
    if (ahead == null || ahead.equals(repair)) {
      return null;
    }
    Tries made = ahead.epoch() == aheadEpoch ? tries.get(repair.id) : null;
    if (made != null && made.refusal != null) {
      return made.refusal;
    }
    return Turn.of(
        ahead.id, repair.phase().isApplying() ? Turn.Reason.OVERTAKES : Turn.Reason.NEXT);
  }
}
