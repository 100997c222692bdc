package dev.unpick.verify;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.oracle.GivenOrder;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far back some repairs may change history, by their orders alone. An action's clock value is
 * never below its time, and a change only affects what follows it.
 */
final class Reach {
  private final ClusterCopy copy;
  private final Set<Long> repairs = new HashSet<>();
  private final Set<String> authors = new HashSet<>();
  private long earliest = Long.MAX_VALUE;

  private Reach(ClusterCopy copy) {
    this.copy = copy;
  }

  /** A clock value. It is 0 if an order names no time. */
  static long of(ClusterCopy copy, Predicate<RepairView> which) {
    var reach = new Reach(copy);
    copy.repairs().stream().filter(which).forEach(repair -> reach.addRepair(repair.id()));
    reach.addOrdersOfAuthors();
    return Math.max(0, reach.earliest);
  }

  private void addRepair(long id) {
    if (repairs.add(id)) {
      RepairView repair = copy.repairs().get((int) id - 1);
      repair.rulings().forEach(this::addRuling);
      copy.orders(repair).forEach(order -> addRuling(order.verdict()));
    }
  }

  private void addRuling(Ruling ruling) {
    switch (ruling) {
      case Ruling.Revoke revoke -> addRevocation(revoke);
      case Ruling.Unblock unblock -> add(unblock.lastClock() == 0 ? null : unblock.lastClock());
      case Ruling.OnPrincipal ending -> addRevocationsOf(ending.principal());
      case Ruling.OnHandler code -> add(code.patch().sinceMicros());
      case Ruling.Verdict verdict -> add(verdict.action().position().clock());
      case Ruling.TakeBack back -> addRepair(back.repair());
      case Ruling.Relapses held -> addRepair(held.repair());
      case Ruling.Recall recall -> addRepair(recall.repair());
      case Ruling.Amend _, Ruling.Decide _ -> {}
      default -> add(0L);
    }
  }

  /** It also covers what slipped in behind its order, whatever its range. */
  private void addRevocation(Ruling.Revoke revoke) {
    authors.add(revoke.principal());
    add(revoke.sinceMicros());
    add(revoke.orderedMicros());
    add(revoke.unsureMicros());
    Map<Integer, Long> cuts = revoke.cuts() == null ? Map.of() : revoke.cuts();
    cuts.forEach(this::addFirstAfter);
    if (revoke.unsureMicros() != null && revoke.priorClocks() != null) {
      revoke
          .priorClocks()
          .forEach(
              (partition, clock) -> addFirstAfter(partition, cuts.getOrDefault(partition, clock)));
    }
  }

  /** An idle partition's clock value is old, and no action follows it for long. */
  private void addFirstAfter(int partition, long clock) {
    new Archive(copy.partitions().get(partition - 1))
        .actions(clock, 1)
        .forEach(action -> add(action.position().clock()));
  }

  private void addRevocationsOf(String principal) {
    for (RepairView repair : copy.repairs()) {
      for (Ruling ruling : repair.rulings()) {
        if (ruling instanceof Ruling.Revoke revoke && revoke.principal().equals(principal)) {
          addRevocation(revoke);
        }
      }
    }
  }

  /** A revoked principal may have decided about much older actions. */
  private void addOrdersOfAuthors() {
    for (RepairView repair : authors.isEmpty() ? Set.<RepairView>of() : copy.repairs()) {
      for (GivenOrder order : copy.orders(repair)) {
        if (order.names().stream().anyMatch(authors::contains)) {
          addRuling(order.verdict());
        }
      }
    }
  }

  private void add(@Nullable Long clock) {
    earliest = clock == null ? earliest : Math.min(earliest, clock);
  }
}
