package dev.unpick.oracle;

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
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The rulings in force after the repairs that are done. */
final class Rulings {
  /** It holds for clock values in a range, since no ruling reaches into expired history. */
  private record Revocation(
      long repair, Ruling.Revoke revoke, long fromClock, long untilClock, long unblockedAfter) {}

  private final List<Revocation> revocations = new ArrayList<>();

  private final Map<Long, Long> orders = new HashMap<>();
  final Patches patches = new Patches();
  final Orders verdicts;
  final Moves moves;
  final @Nullable LostHistory lost;

  /** By stopped repair. */
  private final Map<Long, Long> takeBacks = new HashMap<>();

  /** The repairs that are stopped and taken back. They count as never ordered. */
  private final Set<Long> stopped = takeBacks.keySet();

  private final Set<Long> earlierTakeBacks = new HashSet<>();

  /**
   * By a repair whose relapses an operator has accepted, the order of the one that publishes them.
   */
  private final Map<Long, Long> accepted = new HashMap<>();

  private final Map<Long, @Nullable List<Long>> withheld = new HashMap<>();

  private final List<RepairView> repairs;
  private final long lastOfEarlierRelease;

  private final Catalog catalog;
  private final Scratch scratch;

  private final Function<RepairView, Iterable<GivenOrder>> ordersOf;

  Rulings(
      Catalog catalog,
      List<RepairView> repairs,
      Moves moves,
      Function<RepairView, Iterable<GivenOrder>> ordersOf,
      long lastOfEarlierRelease,
      @Nullable LostHistory lost,
      Scratch scratch) {
    this.scratch = scratch;
    this.lost = lost;
    this.repairs = repairs;
    this.lastOfEarlierRelease = lastOfEarlierRelease;
    this.ordersOf = ordersOf;
    this.moves = moves;
    verdicts = new Orders(moves, this::selects, this::isOfEarlierRelease, scratch);
    this.catalog = catalog;
    for (RepairView repair : repairs) {
      if (repair.doneMicros() != 0
          && !repair.rulings().isEmpty()
          && repair.rulings().getFirst() instanceof Ruling.TakeBack back
          && back.stopped()) {
        takeBacks.put(back.repair(), repair.id());
      }
    }
    repairs.stream()
        .filter(repair -> repair.doneMicros() != 0)
        .sorted(Comparator.comparingLong(RepairView::order))
        .forEach(
            repair -> {
              orders.put(repair.id(), repair.order());

              withheld.put(repair.id(), repair.withheldBefore());
              add(repair);
            });
  }

  private void add(RepairView repair) {
    verdicts.add(repair, ordersOf.apply(repair));
    long horizon = repair.expiredBeforeMicros();
    for (Ruling ruling : repair.rulings()) {
      switch (ruling) {
        case Ruling.Revoke _, Ruling.Reinstate _ when stopped.contains(repair.id()) -> {}
        case Ruling.Revoke revoke ->
            revocations.add(
                new Revocation(
                    repair.id(),
                    revoke,
                    horizon,
                    Long.MAX_VALUE,
                    Objects.requireNonNullElse(revoke.lastClock(), Long.MAX_VALUE)));

        case Ruling.TakeBack _ when isOfEarlierRelease(repair.id()) ->
            earlierTakeBacks.add(repair.id());
        case Ruling.Relapses held when held.accepted() ->
            accepted.put(held.repair(), repair.order());
        case Ruling.OnHandler patch -> patches.add(repair, patch);
        case Ruling.Unblock unblock -> unblock(unblock);
        case Ruling.Reinstate(String principal) -> end(principal, _ -> true, horizon);
        case Ruling.Retract(String principal, long made) ->
            end(principal, id -> id == made, horizon);
        default -> {}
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

  boolean isRevoked(Action action) {
    return isNamed(action, false);
  }

  /** Whether clocks cannot tell if it came after the order of a revocation. */
  boolean mayHaveSlipped(Action action) {
    return isNamed(action, true);
  }

  private boolean isNamed(Action action, boolean unsure) {
    if (action.origin() instanceof Origin.Request request) {
      long clock = action.position().clock();
      for (Revocation revocation : revocations) {
        Ruling.Revoke revoke = revocation.revoke;
        boolean named =
            request.principal().equals(revoke.principal())
                || request.via().contains(revoke.principal());
        long time = action.wallMicros();
        boolean inRange = !unsure && time >= revoke.sinceMicros() && time < revoke.untilMicros();
        long ownTime = time + request.aheadMicros();
        boolean ownTimeInRange =
            ownTime != time
                && ownTime + 60_000_000 >= revoke.sinceMicros()
                && ownTime - 60_000_000 < revoke.untilMicros();
        boolean slippedIn =
            unsure ? ownTimeInRange || mayFollow(revoke, action) : follows(revoke, action);
        if (named
            && clock >= revocation.fromClock
            && clock < revocation.untilClock
            && clock <= revocation.unblockedAfter
            && ((inRange && selects(revoke.only(), action.position().partition(), action))
                || slippedIn)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A partition's answer to the order is exact. Without one, the fastest clock is a bound. */
  private static boolean follows(Ruling.Revoke order, Action action) {
    Long cut = entry(order.cuts(), action);
    Long ordered = order.orderedMicros();
    if (action.isReported()) {
      // A database's transaction can be recorded long after it was made.
      return ordered != null && action.wallMicros() >= ordered;
    }
    return cut != null
        ? action.position().clock() > cut
        : ordered != null
            && action.wallMicros() >= ordered
            && action.position().clock()
                > Objects.requireNonNullElse(entry(order.priorClocks(), action), 0L);
  }

  private static boolean mayFollow(Ruling.Revoke order, Action action) {
    Long reported = entry(order.priorClocks(), action);
    return order.unsureMicros() != null
        && entry(order.cuts(), action) == null
        && (reported != null
            ? action.position().clock() > reported
            : action.wallMicros() >= order.unsureMicros());
  }

  private static @Nullable Long entry(@Nullable Map<Integer, Long> clocks, Action action) {
    return clocks == null ? null : clocks.get(action.position().partition());
  }

  private boolean selects(@Nullable Selector only, ActionId id) {
    Action action = only == null ? null : moves.action(id);
    return action == null || selects(only, id.partition(), action);
  }

  private boolean selects(@Nullable Selector only, int partition, Action request) {
    if (only == null) {
      return true;
    }
    String service = catalog.ofPartition(partition).name();
    return Objects.requireNonNullElse(only.service(), service).equals(service)
        && Objects.requireNonNullElse(only.handler(), request.handler()).equals(request.handler())
        && request.key().startsWith(Objects.requireNonNullElse(only.keyPrefix(), ""));
  }

  /** A repair holds its relapses until they are accepted, or it is taken back. */
  boolean mayHold(long repair) {
    return !accepted.containsKey(repair) && !stopped.contains(repair);
  }

  /** Whether one repair's relapses had been accepted when another published. */
  boolean wasAcceptedBy(long holder, long repair) {
    return accepted.getOrDefault(holder, Long.MAX_VALUE) <= order(repair);
  }

  /** See {@link RepairView#withheldBefore}. */
  @Nullable List<Long> withheldBefore(long repair) {
    return withheld.get(repair);
  }

  boolean takesBack(long repair, long earlier) {
    return Objects.equals(takeBacks.get(earlier), repair);
  }

  boolean isOfEarlierRelease(long repair) {
    return repair <= lastOfEarlierRelease;
  }

  /** Those of release 0.4.0 also revised the actions that no longer had an order to take back. */
  boolean isEarlierTakeBack(long repair) {
    return earlierTakeBacks.contains(repair);
  }

  /** The same rulings as they were after one of the repairs. */
  Rulings asOf(long lastOrder) {
    return new Rulings(
        catalog,
        repairs.stream().filter(one -> one.order() <= lastOrder).toList(),
        moves,
        ordersOf,
        lastOfEarlierRelease,
        lost,
        scratch);
  }

  /** When a repair was ordered, or 0 if it is not known. */
  long orderedMicros(long repair) {
    return repairs.stream()
        .filter(it -> it.id() == repair)
        .mapToLong(RepairView::createdMicros)
        .findAny()
        .orElse(0);
  }

  /** A repair's place among those that are done, from 1, or 0 if it is not done. */
  long order(long repair) {
    return orders.getOrDefault(repair, 0L);
  }
}
