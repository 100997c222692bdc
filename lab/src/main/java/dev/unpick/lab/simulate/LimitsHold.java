package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.EffectViews;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A repair compensates no more outside effects than the limit that it was approved with, and asks
 * to be allowed no more than it has caused. Once its approval has ended, it compensates only what
 * had been let go by then.
 */
final class LimitsHold implements Checker {
  private final MemoryCluster cluster;
  private final Repairs repairs;
  private final Replicas replicas;
  private final Losses losses;
  private final Grants grants;
  private final Map<Long, Long> mostNeeded = new TreeMap<>();
  private final Map<Approval, @Nullable Long> approved;

  /** By repair, the compensations of earlier ones that had yet to go out when it got its turn. */
  private final Map<Long, Set<Listing>> owed = new HashMap<>();

  /** By repair, its compensations that went out as one of those, and on that one's approval. */
  private final Map<Long, Set<EffectId>> owedAlready = new HashMap<>();

  /** False until the first commit, which may come amid a repair. */
  private boolean isWatched;

  /** By partition, as of the last commit. */
  private final Map<Integer, EffectViews> views = new HashMap<>();

  private record Listing(long repair, EffectId effect) {}

  /** A repair, and the orders that have applied it. */
  record Approval(long repair, List<RepairView.Order> orders) {}

  LimitsHold(
      MemoryCluster cluster, Replicas replicas, Repairs repairs, Losses losses, Grants grants) {
    this.grants = grants;
    approved = repairs.approvedLimits;
    this.replicas = replicas;
    this.losses = losses;
    this.cluster = cluster;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    views.clear();
    List<EffectId> changed = ChangedEffects.in(partition, batch);
    for (RepairView repair : repairs.views()) {
      followOwed(repair, changed);
      if (repair.needed() != null) {
        mostNeeded.merge(repair.id(), repair.total().outside(), Math::max);
      }
      // A loss or a stop ends an approval, and the limit that is then shown is for further effects.
      boolean hasEnded = repair.needed() != null || repair.state() == RepairView.State.DONE;
      var approval =
          new Approval(
              repair.id(),
              repair.orders().stream().filter(it -> it.command().equals("apply")).toList());
      boolean isEndedByALoss =
          losses.any()
              && Objects.equals(repair.outsideLimit(), 0L)
              && approved.containsKey(approval);
      if (!isEndedByALoss && (!hasEnded || !(repair.hasLapsed() || payerHasLapsed(repair)))) {
        approved.put(approval, repair.outsideLimit());
      }
      Long limit = approved.get(approval);
      // A limit that came with a second approval may be lower than what had gone out by then.
      if (limit != null
          && repair.state() == RepairView.State.NEEDS_APPROVAL
          && approval.orders.size() == 1) {
        requireAtMost(limit, repair);
      }
      if (Grants.hasEnded(repair) && !approval.orders.isEmpty()) {
        requireAtMost(grants.beforeTheEnd(repair), repair);
      }
    }
    isWatched = true;
  }

  private void requireAtMost(long limit, RepairView repair) {
    long compensated =
        cluster.partitions().stream().mapToLong(each -> compensated(each, repair)).sum();
    require(
        compensated - owedAlready.getOrDefault(repair.id(), Set.of()).size() <= limit,
        () -> "%d are compensated, and %d may be, in %s".formatted(compensated, limit, repair));
  }

  /** A take-back that waits shows the limit of the stopped repair, whose approval it spends. */
  private boolean payerHasLapsed(RepairView repair) {
    return repair.rulings().stream()
        .anyMatch(
            it ->
                it instanceof Ruling.TakeBack back
                    && back.stopped()
                    && repairs.of(back.repair()).view.hasLapsed());
  }

  /** After a loss, history lacks some of what was rightly counted. */
  @Override
  public void ended() {
    if (losses.any()) {
      return;
    }
    mostNeeded.forEach(
        (id, needed) -> {
          long caused =
              CausedChanges.atMost(repairs.of(id).view, repairs.views(), replicas.stores());
          require(
              needed <= caused,
              () -> "Repair %d counts %d effects of %d%s".formatted(id, needed, caused, repairs));
        });
  }

  /** One step settles both listings, so they must become compensated in the same commit. */
  private void followOwed(RepairView repair, List<EffectId> changed) {
    if (repair.order() == 0) {
      owed.remove(repair.id());
      return;
    }
    Set<Listing> open = owed.computeIfAbsent(repair.id(), _ -> owedBefore(repair));
    for (Listing each : isWatched ? among(open, changed) : List.copyOf(open)) {
      EffectViews there = viewsOf(each.effect.action().partition());
      EffectView earlier = there.find(each.repair, each.effect);
      EffectView own = there.find(repair.id(), each.effect);
      if (earlier == null || (own == null && !repairs.of(repair.id()).isOpen())) {
        open.remove(each);
      } else if (earlier.status() == Status.COMPENSATED) {
        open.remove(each);
        if (own != null
            && own.status() == Status.COMPENSATED
            && Objects.equals(earlier.sent(), own.sent())
            && Objects.equals(earlier.right(), own.right())) {
          owedAlready.computeIfAbsent(repair.id(), _ -> new HashSet<>()).add(each.effect);
        }
      }
    }
  }

  private List<Listing> among(Set<Listing> open, List<EffectId> effects) {
    return open.isEmpty()
        ? List.of()
        : effects.stream()
            .flatMap(effect -> repairs.views().stream().map(it -> new Listing(it.id(), effect)))
            .filter(open::contains)
            .toList();
  }

  /** After a loss it begins to watch anew, and has not seen what went out before. */
  private Set<Listing> owedBefore(RepairView repair) {
    var found = new HashSet<Listing>();
    for (Group partition : cluster.partitions()) {
      EffectViews there = viewsOf(partition.number());
      for (RepairView earlier : repairs.views()) {
        if (earlier.order() != 0 && earlier.order() < repair.order()) {
          there.listed(earlier.id(), null, Integer.MAX_VALUE).stream()
              .filter(it -> !isWatched || it.status() != Status.COMPENSATED)
              .forEach(it -> found.add(new Listing(earlier.id(), it.id())));
        }
      }
    }
    return found;
  }

  private EffectViews viewsOf(int partition) {
    return views.computeIfAbsent(
        partition, it -> Outbox.reading(cluster.group(it).store(), cluster.catalog(), it).views());
  }

  private long compensated(Group partition, RepairView repair) {
    return viewsOf(partition.number()).counts(repair.id()).values().stream()
        .mapToLong(statuses -> statuses.getOrDefault(Status.COMPENSATED, 0L))
        .sum();
  }
}
