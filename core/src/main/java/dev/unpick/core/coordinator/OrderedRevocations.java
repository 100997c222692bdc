package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationCopy;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.RestoreStatus.LaterRevocation;
import java.util.ArrayList;
import java.util.List;

/** The revocations in a coordinator's store, done or not. It outlives the store. */
public final class OrderedRevocations {
  private final RevocationLog log;
  private final List<Ruling.Revoke> open;

  public OrderedRevocations(Store coordinator) {
    log = new RevocationCopy(coordinator).open();
    open = new CoordinatorArchive(coordinator).openRevocations();
  }

  /**
   * What these have beyond those at a cut. They may be another incarnation's, whose repairs have
   * numbers of their own.
   */
  public List<LaterRevocation> since(OrderedRevocations cut) {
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
