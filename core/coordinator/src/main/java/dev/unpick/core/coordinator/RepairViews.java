package dev.unpick.core.coordinator;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What operators are shown of repairs. */
record RepairViews(
    Catalog catalog,
    RepairStore repairStore,
    Function<Repair, @Nullable RepairProgress> courses,
    BlockWatch blocks,
    Redos redos,
    Reversals reversals,
    Overtakers overtakers,
    SecondApproval second) {
  boolean isReadable(Repair plan) {
    RepairProgress course = courses.apply(plan);
    return course != null && course.isReadable();
  }

  private RepairView.State shown(Repair repair) {
    RepairProgress course = courses.apply(repair);
    if (repair.needed != null) {
      return RepairView.State.NEEDS_APPROVAL;
    }
    return switch (repair.phase()) {
      case PLAN, STARTING, PUBLISHING -> course == null ? RepairView.State.WAITING : course.state();
      case QUEUED -> RepairView.State.WAITING;
      case WITHHELD ->
          repair.awaitsRelapses ? RepairView.State.APPLYING : RepairView.State.NEEDS_APPROVAL;
      case DONE ->
          redos.isUnderway(repair) || repair.isUnconfirmed() || !repair.unfinishedIn.isEmpty()
              ? RepairView.State.APPLYING
              : RepairView.State.DONE;
      case DISCARDED -> RepairView.State.DISCARDED;
      case STOPPING, TAKING_BACK -> RepairView.State.STOPPING;
      case STOPPED -> RepairView.State.STOPPED;
    };
  }

  List<Ruling> shownRulings(Repair repair, Control control, Erasures erasures) {
    return switch (control) {
      case Control.Show show when show.whole() -> repairStore.verdicts().expand(repair);
      case Control.ListRepairs _ -> RepairView.withoutDecisions(repair.rulings);
      default -> repairStore.verdicts().show(repair, erasures::shownUnasked);
    };
  }

  RepairView view(Repair repair, List<Ruling> rulings, long now) {
    RepairProgress course = courses.apply(repair);
    var holdups = new ArrayList<RepairView.Holdup>();
    Map<Integer, String> holders =
        course == null ? blocks.unconfirmedIn(repair) : course.holders(now);
    repair.unfinishedIn.forEach(partition -> holders.put(partition, "has yet to publish its part"));
    holders.forEach(
        (partition, why) -> holdups.add(new RepairView.Holdup(catalog.groupName(partition), why)));
    List<RepairView.Share> shares = sharesOf(repair);
    RepairView.Total needed = repair.needed;
    Repair limited = needed == null ? repair : repairStore.payerOf(repair);
    return new RepairView(
        repair.id,
        shown(repair),
        rulings,
        List.copyOf(repair.orders),
        repair.order,
        limited.approved.limits().outside(),
        limited.approved.limits().money(),
        repair.createdMicros,
        repair.blockedMicros,
        repair.unfinishedIn.isEmpty() ? repair.doneMicros : 0,
        repair.expiredBeforeMicros,
        course == null ? repair.doneMicros : course.frontierMicros(now),
        blocks.notBlocked(repair).stream().map(catalog::groupName).toList(),
        holdups,
        repair.fences,
        isSettled(repair),
        shares,
        repairStore.questions().of(repair),
        draftOf(repair),
        reversals.of(repair),
        course == null ? null : course.outage(),
        overtakers.turnOf(repair),
        needed,
        List.copyOf(repair.followUps),
        shown(repair) == RepairView.State.PLANNED ? second.whyNeeded(repair, shares) : null,
        new Guidance(
                repairStore,
                reversals,
                second,
                repair,
                limited,
                shown(repair),
                repair.phase() == Phase.PLAN && isReadable(repair),
                shares)
            .steps(),
        repair.endedBefore || repair.mayHaveRunBefore ? null : repair.withheldBefore,
        repair.redo == null || repair.redo.repairs().isEmpty() ? null : repair.redo.repairs());
  }

  private RepairView.@Nullable Draft draftOf(Repair repair) {
    return switch (shown(repair)) {
      case PLANNED -> Objects.requireNonNull(courses.apply(repair)).draft();
      case DRAFTING ->
          isReadable(repair) ? Objects.requireNonNull(courses.apply(repair)).draft() : null;
      case NEEDS_APPROVAL ->
          RepairView.Draft.of(
              repair.needed == null ? RepairView.Total.of(sharesOf(repair)) : repair.needed);
      default -> null;
    };
  }

  private boolean isSettled(Repair repair) {
    return repair.phase().isPublished()
        && !repair.isActive()
        && repair.needed == null
        && repairStore.payerOf(repair).hold != Repair.Hold.LIFTED
        && (repair.attempt == null || repair.epoch() <= repairStore.coordinatorState().settled)
        && !redos.isUnderway(repair);
  }

  private List<RepairView.Share> sharesOf(Repair repair) {
    RepairProgress course = courses.apply(repair);
    return course == null ? List.copyOf(repair.shares) : course.shares();
  }
}
