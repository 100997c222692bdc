package dev.unpick.lab.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The rulings in force after the repairs that are done. */
final class Rulings {
  /** It holds for clock values in a range, since no ruling reaches into expired history. */
  private record Revocation(
      long repair, Ruling.Revoke revoke, long fromClock, long untilClock, long unblockedAfter) {}

  private record Replacement(long repair, ActionId action) {}

  private final Set<Replacement> replacements = new HashSet<>();
  private final List<Revocation> revocations = new ArrayList<>();
  private final Map<ActionId, Ruling.Verdict> verdicts = new HashMap<>();
  private final Map<Long, Long> orders = new HashMap<>();
  final Patches patches = new Patches();
  private long last;
  private final Catalog catalog;

  Rulings(Catalog catalog, List<RepairView> repairs) {
    this.catalog = catalog;
    repairs.stream()
        .filter(repair -> repair.doneMicros() != 0)
        .sorted(Comparator.comparingLong(RepairView::order))
        .forEach(
            repair -> {
              orders.put(repair.id(), repair.order());
              last = repair.id();
              add(repair);
            });
  }

  /** A verdict that another overrules within one plan never took effect, so it leaves no trace. */
  private void add(RepairView repair) {
    var given = new HashMap<ActionId, Ruling.Verdict>();
    long horizon = repair.expiredBeforeMicros();
    for (Ruling ruling : repair.rulings()) {
      switch (ruling) {
        case Ruling.Revoke revoke ->
            revocations.add(
                new Revocation(
                    repair.id(),
                    revoke,
                    horizon,
                    Long.MAX_VALUE,
                    Objects.requireNonNullElse(revoke.lastClock(), Long.MAX_VALUE)));
        case Ruling.Amend _ -> {} // Its verdicts follow.
        case Ruling.OnHandler patch -> patches.add(repair, patch);
        case Ruling.Unblock unblock -> unblock(unblock);
        case Ruling.Reinstate(String principal) -> end(principal, _ -> true, horizon);
        case Ruling.Retract(String principal, long made) ->
            end(principal, id -> id == made, horizon);
        case Ruling.Verdict verdict when verdict.choice() == Ruling.Choice.RETRY -> {}
        case Ruling.Verdict verdict -> given.merge(verdict.action(), verdict, Rulings::supersede);
      }
    }
    for (Ruling.Verdict verdict : given.values()) {
      verdicts.merge(verdict.action(), verdict, Rulings::supersede);
      if (!verdict.input().isEmpty()) {
        replacements.add(new Replacement(repair.id(), verdict.action()));
      }
    }
  }

  private void unblock(Ruling.Unblock order) {
    revocations.replaceAll(
        old ->
            order.lastClock() != 0 && old.revoke.principal().equals(order.principal())
                ? new Revocation(
                    old.repair,
                    old.revoke,
                    old.fromClock,
                    old.untilClock,
                    Math.min(old.unblockedAfter, order.lastClock()))
                : old);
  }

  private void end(String principal, LongPredicate madeBy, long horizon) {
    revocations.replaceAll(
        old ->
            old.untilClock == Long.MAX_VALUE
                    && old.revoke.principal().equals(principal)
                    && madeBy.test(old.repair)
                ? new Revocation(old.repair, old.revoke, old.fromClock, horizon, old.unblockedAfter)
                : old);
  }

  /** To keep an action whose input was replaced is to keep it with that input. */
  private static Ruling.Verdict supersede(Ruling.Verdict old, Ruling.Verdict next) {
    return next.choice() == Ruling.Choice.KEEP && next.input().isEmpty()
        ? new Ruling.Verdict(next.action(), next.choice(), old.input(), next.seen())
        : next;
  }

  boolean isRevoked(Action action) {
    if (action.origin() instanceof Origin.Request request) {
      long clock = action.position().clock();
      for (Revocation revocation : revocations) {
        Ruling.Revoke revoke = revocation.revoke;
        boolean named =
            request.principal().equals(revoke.principal())
                || request.via().contains(revoke.principal());
        long time = action.wallMicros();
        boolean inRange = time >= revoke.sinceMicros() && time < revoke.untilMicros();
        Map<Integer, Long> prior = Objects.requireNonNullElse(revoke.priorClocks(), Map.of());
        boolean slippedIn =
            revoke.orderedMicros() != null
                && time >= revoke.orderedMicros()
                && clock > prior.getOrDefault(action.position().partition(), 0L);
        if (named
            && clock >= revocation.fromClock
            && clock < revocation.untilClock
            && clock <= revocation.unblockedAfter
            && ((inRange && selects(revoke.only(), action)) || slippedIn)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean selects(@Nullable Selector only, Action request) {
    if (only == null) {
      return true;
    }
    String service = catalog.ofPartition(request.position().partition()).name();
    return Objects.requireNonNullElse(only.service(), service).equals(service)
        && Objects.requireNonNullElse(only.handler(), request.handler()).equals(request.handler())
        && request.key().startsWith(Objects.requireNonNullElse(only.keyPrefix(), ""));
  }

  Ruling.@Nullable Verdict verdict(ActionId action) {
    return verdicts.isEmpty() ? null : verdicts.get(action);
  }

  /** Whether this very repair gave the action a new input. */
  boolean replaces(long repair, ActionId action) {
    return replacements.contains(new Replacement(repair, action));
  }

  /** Whether a repair is the last that is done. */
  boolean isLast(long repair) {
    return order(repair) > 0 && repair == last;
  }

  /** A repair's place among those that are done, from 1, or 0 if it is not done. */
  long order(long repair) {
    return orders.getOrDefault(repair, 0L);
  }
}
