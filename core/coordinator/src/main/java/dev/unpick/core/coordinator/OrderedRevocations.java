package dev.unpick.core.coordinator;

import dev.unpick.core.books.EarlyOrder;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Staging;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.RestoreStatus.LaterRevocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Who has been revoked in a coordinator's store, done or not. It outlives the store. */
final class OrderedRevocations {
  private final Revocations current;
  private final Map<String, List<PrincipalState>> trails;
  private final List<Ruling.Revoke> open;

  /**
   * With those that a resumed coordinator has only saved so far. It blocks their agents in the
   * staging, which must not be committed.
   */
  static OrderedRevocations in(Staging staging, RepairStore repairs) {
    RevocationLog log = repairs.revocations();
    var open = new ArrayList<>(repairs.openRevocations());
    for (EarlyOrder saved : Rebuild.in(staging).get().orders) {
      if (saved.authority().stream().noneMatch(log.current()::isBlocked)) {
        for (Ruling.Revoke revocation : saved.order().revocations()) {
          PrincipalState state = log.current().of(revocation.principal());
          log.append(List.of(state.block(PrincipalState.NO_REPAIR_YET, saved.atMicros())));
          open.add(revocation);
        }
      }
    }
    return new OrderedRevocations(log, open);
  }

  OrderedRevocations(RevocationLog log, List<Ruling.Revoke> open) {
    current = log.current();
    trails = log.trails();
    this.open = open;
  }

  /** Those about whom no other history has all that this one has, and more. */
  List<String> lastToSpeakOf(List<OrderedRevocations> histories) {
    return trails.keySet().stream()
        .filter(name -> histories.stream().noneMatch(other -> other.goesOnFrom(this, name)))
        .toList();
  }

  private boolean goesOnFrom(OrderedRevocations other, String principal) {
    List<PrincipalState> own = trails.getOrDefault(principal, List.of());
    List<PrincipalState> theirs = other.trails.getOrDefault(principal, List.of());
    return own.size() > theirs.size() && own.subList(0, theirs.size()).equals(theirs);
  }

  boolean hasBlockedSince(OrderedRevocations cut, String principal) {
    return current.isBlocked(principal) && !blockOf(principal).equals(cut.blockOf(principal));
  }

  private PrincipalState blockOf(String principal) {
    return current.of(principal).with(List.of());
  }

  Stream<LaterRevocation> since(OrderedRevocations cut, String principal, long now) {
    PrincipalState before = cut.current.of(principal);
    long earlier = before.lastRevokedBy();
    return Stream.concat(
        current.of(principal).revocations().stream()
            .filter(it -> before.revocations().stream().noneMatch(had -> isSameOrder(had, it)))
            .map(it -> asOrdered(it, true, earlier, now)),
        open.stream()
            .filter(it -> it.principal().equals(principal) && !cut.open.contains(it))
            .map(it -> asOrdered(it, false, earlier, now)));
  }

  /**
   * One that an unblocking had ended covers nothing after the restore, whatever the clocks said.
   */
  private static LaterRevocation asOrdered(
      Ruling.Revoke order, boolean applied, long earlier, long now) {
    Long last = order.lastClock();
    long until =
        Math.min(order.untilMicros(), last == null ? Long.MAX_VALUE : Math.min(last + 1, now));
    return new LaterRevocation(
        order.principal(),
        applied,
        order.sinceMicros() <= 0 ? null : order.sinceMicros(),
        until == Long.MAX_VALUE ? null : until,
        order.only(),
        earlier);
  }

  private static boolean isSameOrder(Ruling.Revoke earlier, Ruling.Revoke later) {
    return later.equals(later.lastClock() == null ? earlier : earlier.endedAt(later.lastClock()));
  }
}
