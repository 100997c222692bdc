package dev.unpick.core.coordinator;

import dev.unpick.core.control.Inquiry;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Map;

/**
 * Acts on an attempt's progress: lets it publish, holds its effects, and ends its repair.
 *
 * @param cascades by plan, the round that is under way
 */
record RepairSteps(
    RepairStore repairStore,
    Reports reports,
    Outputs post,
    SecondApproval second,
    Overtakers overtakers,
    Orders orders,
    Redos redos,
    Reversals reversals,
    Map<Long, Cascade> cascades) {
  private static final int COPIES_ASKED_FOR = 3;

  /** Call it in each step, for each repair that has an attempt. */
  void advance(Repair repair, RepairProgress course, long now) {
    boolean published =
        course.advance(!repair.overtakes() && repairStore.overtaker() != null, now)
            || overtakers.endsWithoutStragglers(repair, course, now);
    if (published || course.publishes()) {
      if (repair.overtakes() && repair.phase() == Phase.STARTING) {
        overtakers.publishes(repair);
        repairStore.noteVotes(repair, course.shares());
      }
      if (repair.phase() == Phase.STARTING) {
        repair.cutIn = course.mayHaveSlips();
      }
      repairStore.attempts().frontierIssued(repair);
    }
    // With nothing to publish, it would otherwise end before any partition could vouch for it.
    if (published && !reports.haveCopied(repair.pendingVersion)) {
      published = false;
      reports.partitions().stream()
          .filter(partition -> !reports.isSilent(partition, now))
          .limit(COPIES_ASKED_FOR)
          .forEach(partition -> post.send(partition, new Frame.Store()));
    }
    boolean waits =
        course.needsApproval()
            || (repair.phase().isApplying()
                && (repairStore.questions().hold(repair) || second.holds(repair, course::shares)));
    if (waits && repair.hold == Repair.Hold.NONE) {
      repairStore.hold(repair, Repair.Hold.OVER_LIMIT);
      second.explainHold(repair, course.shares(), now);
    } else if (published && !waits) {
      // Only now is the count whole: a new leader's starts from nothing.
      repairStore.hold(repair, Repair.Hold.NONE);
    }
    if (!repair.cascading.areOver() && course.hasCaughtUp()) {
      followCascade(repair, now);
    }
    if (published) {
      repairStore.amend().publishedHash =
          repairStore.coordinatorState().publishedHash() + course.hash();
      repair.approved.setAwaitedDefaults(RepairView.Total.of(course.shares()));
      if (!repair.endedBefore) {
        repair.approved.outlast(repairStore.coordinatorState().losses);
      }
      repairStore.endRevocations(repair, reports.furthestClock());
      redos.noteDone(repair);
      reversals.finish(repair, course.shares(), now);
      redos.follow(repair, now);
    }
  }

  private void followCascade(Repair plan, long now) {
    Cascade round =
        cascades.computeIfAbsent(
            plan.id, _ -> new Cascade(plan, plan.cascading.group(), reports.catalog(), post));
    if (round.advance(now)) {
      List<Ruling.Verdict> verdicts = round.verdicts();
      if (verdicts.isEmpty()) {
        plan.cascading.next();
      } else {
        orders.cascade(plan, verdicts);
      }
      repairStore.save(plan);
      cascades.remove(plan.id);
    }
  }

  void take(int partition, Inquiry answer) {
    cascades.values().forEach(cascade -> cascade.take(partition, answer));
  }

  /** Drops the rounds that are about none of some repairs. */
  void keepCascadesOf(List<Repair> open) {
    cascades.values().removeIf(round -> open.stream().noneMatch(round::isAbout));
  }
}
