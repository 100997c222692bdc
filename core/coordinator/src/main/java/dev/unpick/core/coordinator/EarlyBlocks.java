package dev.unpick.core.coordinator;

import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The revocations that are ordered during a {@link RollCall}. A lost repair may have had the next
 * number, so each only blocks its principals, and becomes a repair when the roll call closes. If a
 * partition shows that its author was revoked, the block is lifted.
 */
final class EarlyBlocks {
  static final String SAVED =
      "The revocation is saved, and each partition that reports refuses its agents. Its repair"
          + " begins when all have";

  private static final int MOST_ORDERS = 10_000;

  private final StateTable<Integer, Control.Revoke> stored;
  private final List<Control.Revoke> orders = new ArrayList<>();
  private final RepairStore repairStore;

  /** The version of the revocation log that last agreed with the orders, or -1. */
  private long enforcedIn = -1;

  EarlyBlocks(Staging staging, RepairStore repairStore) {
    this.repairStore = repairStore;
    stored =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.EARLY_BLOCKS,
            place -> Keys.of(place.longValue()),
            Codec.json(Control.Revoke.class));
    stored.all(Tables.Control.EARLY_BLOCKS).forEach(found -> orders.add(found.value()));
  }

  boolean has(Control.Revoke order) {
    return has(orders, order);
  }

  static boolean has(List<Control.Revoke> orders, Control.Revoke order) {
    return orders.stream().anyMatch(other -> other.asGiven().equals(order.asGiven()));
  }

  /** Throws unless an order may join others. */
  static void requireRoom(List<Control.Revoke> orders, Control.Revoke order) {
    Control.Author author = order.author();
    for (Control.Revoke other : orders) {
      if (!author.idempotencyKey().isEmpty()
          && other.author().principal().equals(author.principal())
          && other.author().idempotencyKey().equals(author.idempotencyKey())) {
        throw FirstAnswers.keyReused();
      }
    }
    Orders.require(
        orders.size() < MOST_ORDERS,
        Problem.OVERLOADED,
        MOST_ORDERS + " revocations wait for the partitions to report, so this blocks nobody yet");
  }

  void add(Control.Revoke order) {
    requireRoom(orders, order);
    stored.put(orders.size(), order);
    orders.add(order);
    enforcedIn = -1;
  }

  /** Brings the revocation log in line with the orders, which a merge of logs may have undone. */
  void enforce(long now) {
    if (enforcedIn == repairStore.revocations().version()) {
      return;
    }
    var wanted = new TreeSet<String>();
    var unwanted = new TreeSet<String>();
    for (Control.Revoke order : orders) {
      namesOf(order).forEach((isOfTheRevoked(order) ? unwanted : wanted)::add);
    }
    unwanted.removeAll(wanted);
    lift(unwanted);
    repairStore
        .revocations()
        .append(
            wanted.stream()
                .map(repairStore::stateOf)
                .filter(state -> !state.isBlocked())
                .map(state -> state.block(PrincipalState.NO_REPAIR_YET, now))
                .toList());
    enforcedIn = repairStore.revocations().version();
  }

  private boolean isOfTheRevoked(Control.Revoke order) {
    return Authority.namesOf(order.author()).stream()
        .anyMatch(name -> repairStore.stateOf(name).withoutEarlyBlock().isBlocked());
  }

  /** Gives the orders in the sequence in which they came. One that is refused blocks nobody. */
  void giveAll(Consumer<Control.Revoke> taker) {
    var refused = new TreeSet<String>();
    for (int place = 0; place < orders.size(); place++) {
      try {
        taker.accept(orders.get(place));
      } catch (Refusal _) {
        namesOf(orders.get(place)).forEach(refused::add);
      }
      stored.put(place, null);
    }
    orders.clear();
    lift(refused);
  }

  private void lift(Set<String> names) {
    repairStore
        .revocations()
        .append(
            names.stream()
                .map(repairStore::stateOf)
                .filter(PrincipalState::isBlockedEarly)
                .map(PrincipalState::unblock)
                .toList());
  }

  private static Stream<String> namesOf(Control.Revoke order) {
    return order.revocations().stream().map(Ruling.Revoke::principal);
  }
}
