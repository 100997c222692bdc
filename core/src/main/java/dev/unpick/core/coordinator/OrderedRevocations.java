package dev.unpick.core.coordinator;

import dev.unpick.core.recovery.LaterOrders;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationCopy;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.RestoreStatus.LaterRevocation;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What has been ordered in a coordinator's store, done or not. It outlives the store. */
public final class OrderedRevocations {
  private static final int MOST_LISTED = 1000;

  private final RevocationLog log;
  private final List<Ruling.Revoke> open;

  /** By the id of each repair that can still take orders. */
  private final Map<Long, List<RepairView.Order>> active = new TreeMap<>();

  private final long lastCreatedMicros;

  public OrderedRevocations(Store coordinator) {
    var repairs = new RepairStore(new Staging(coordinator, 0, 1));
    log = new RevocationCopy(coordinator).open();
    open = repairs.openRevocations();
    repairs.active(_ -> true).forEach(it -> active.put(it.id, it.orders));
    Repair last = repairs.find(repairs.coordinatorState().lastRepair);
    lastCreatedMicros = last == null ? 0 : last.createdMicros;
  }

  /** What a later store has beyond these. It may be another incarnation's, with its own numbers. */
  public LaterOrders lostOf(Store later) {
    var all = new OrderedRevocations(later);
    List<String> blocked =
        all.log.blocked().stream()
            .filter(name -> !blockOf(name).equals(all.blockOf(name)))
            .toList();
    return new LaterOrders(
        all.since(this), blocked, othersIn(new RepairStore(new Staging(later, 0, 1))));
  }

  private PrincipalState blockOf(String principal) {
    return log.current().of(principal).with(List.of());
  }

  private List<String> othersIn(RepairStore later) {
    var ids = new TreeSet<>(active.keySet());
    long last = later.coordinatorState().lastRepair;
    for (long id = last; id > 0 && later.findOrThrow(id).createdMicros > lastCreatedMicros; id--) {
      ids.add(id);
    }
    var lines = new ArrayList<String>();
    for (long id : ids.headSet(last, true)) {
      Repair repair = later.findOrThrow(id);
      boolean revokes = !repair.rulingsOf(Ruling.Revoke.class).isEmpty();
      repair.orders.stream()
          .filter(it -> repair.kind == Repair.Kind.ORDERED && !it.principal().startsWith("$"))
          .filter(it -> !active.getOrDefault(id, List.of()).contains(it))
          .filter(it -> !revokes || !List.of("revoke", "apply").contains(it.command()))
          .map(
              it ->
                  "At %s, %s ordered %s in what was repair %d: %s"
                      .formatted(
                          Instant.EPOCH.plus(it.atMicros(), ChronoUnit.MICROS),
                          it.principal(),
                          it.command(),
                          id,
                          it.reason()))
          .forEach(lines::add);
    }
    return lines.size() <= MOST_LISTED
        ? lines
        : Stream.concat(
                lines.stream().limit(MOST_LISTED),
                Stream.of("There were %d more orders".formatted(lines.size() - MOST_LISTED)))
            .toList();
  }

  private List<LaterRevocation> since(OrderedRevocations cut) {
    var lost = new ArrayList<LaterRevocation>();
    for (String principal : log.principals()) {
      PrincipalState before = cut.log.current().of(principal);
      PrincipalState after = log.current().of(principal);
      long earlier = before.lastRevokedBy();
      int listed = lost.size();
      after.revocations().stream()
          .filter(it -> before.revocations().stream().noneMatch(had -> hasBecome(had, it)))
          .forEach(it -> lost.add(asOrdered(it, true, earlier)));
      open.stream()
          .filter(it -> it.principal().equals(principal) && !cut.open.contains(it))
          .forEach(it -> lost.add(asOrdered(it, false, earlier)));
      if (lost.size() == listed
          && after.isBlocked()
          && after.blockedMicros() != before.blockedMicros()) {
        // Only the block is left of that order, so what is offered undoes nothing from before it.
        lost.add(new LaterRevocation(principal, false, after.blockedMicros(), null, null, earlier));
      }
    }
    return lost;
  }

  private static LaterRevocation asOrdered(Ruling.Revoke order, boolean applied, long earlier) {
    return new LaterRevocation(
        order.principal(),
        applied,
        order.sinceMicros() <= 0 ? null : order.sinceMicros(),
        order.untilMicros() == Long.MAX_VALUE ? null : order.untilMicros(),
        order.only(),
        earlier);
  }

  private static boolean hasBecome(Ruling.Revoke earlier, Ruling.Revoke later) {
    return later.equals(later.lastClock() == null ? earlier : earlier.endedAt(later.lastClock()));
  }
}
