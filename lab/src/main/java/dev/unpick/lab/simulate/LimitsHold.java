package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A repair compensates no more outside effects than the limit that it was approved with, and asks
 * to be allowed no more than it has caused.
 */
final class LimitsHold implements Checker {
  private final MemoryCluster cluster;
  private final Repairs repairs;
  private final Replicas replicas;
  private final Losses losses;
  private final Map<Long, Long> mostNeeded = new TreeMap<>();
  private final Map<Long, @Nullable Long> approved = new HashMap<>();

  LimitsHold(MemoryCluster cluster, Replicas replicas, Repairs repairs, Losses losses) {
    this.replicas = replicas;
    this.losses = losses;
    this.cluster = cluster;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (RepairView repair : repairs.views()) {
      if (repair.needed() != null) {
        mostNeeded.merge(repair.id(), repair.total().outside(), Math::max);
      }
      // A loss or a stop ends an approval, and the limit that is then shown is for further effects.
      if (!repair.hasLapsed() || repair.needed() == null) {
        approved.put(repair.id(), repair.outsideLimit());
      }
      Long limit = approved.get(repair.id());
      // A limit that came with a second approval may be lower than what had gone out by then.
      if (limit != null
          && repair.state() == RepairView.State.NEEDS_APPROVAL
          && repair.orders().stream().filter(order -> order.command().equals("apply")).count()
              == 1) {
        long compensated =
            cluster.partitions().stream().mapToLong(each -> compensated(each, repair)).sum();
        require(
            compensated <= limit || compensated - owedAlready(repair) <= limit,
            () -> compensated + " are compensated in " + repair);
      }
    }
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

  /** The compensations that an earlier repair had asked for too, and that its approval covers. */
  private long owedAlready(RepairView repair) {
    long count = 0;
    for (Group partition : cluster.partitions()) {
      var views = Outbox.reading(partition.store(), cluster.catalog(), partition.number()).views();
      for (EffectView own : views.listed(repair.id(), null, Integer.MAX_VALUE)) {
        boolean isOwed =
            repairs.views().stream()
                .filter(it -> it.order() < repair.order())
                .flatMap(it -> Stream.ofNullable(views.find(it.id(), own.id())))
                .anyMatch(
                    it ->
                        it.status() == Status.COMPENSATED
                            && Objects.equals(it.sent(), own.sent())
                            && Objects.equals(it.right(), own.right()));
        count += isOwed && own.status() == Status.COMPENSATED ? 1 : 0;
      }
    }
    return count;
  }

  private long compensated(Group partition, RepairView repair) {
    return Outbox.reading(partition.store(), cluster.catalog(), partition.number())
        .views()
        .counts(repair.id())
        .values()
        .stream()
        .mapToLong(statuses -> statuses.getOrDefault(Status.COMPENSATED, 0L))
        .sum();
  }
}
