package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.replay.OrderedCall;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.function.Consumer;

/**
 * Has a person asked about each call that runs again after a resume or a restore, if an order was
 * about the run that is lost. See {@link OrderTrail}.
 */
final class OrphanedOrders {
  private final History history;
  private final int id;
  private final Consumer<Ruling.Verdict> followUps;

  /** Those whose calls have yet to run again. */
  private final StateTable<CallKey, OrderedCall> awaited;

  private final Register<Long> count;

  OrphanedOrders(History history, int id, Staging staging, Consumer<Ruling.Verdict> followUps) {
    this.history = history;
    this.id = id;
    this.followUps = followUps;
    awaited =
        staging.table(
            Spaces.PACKETS, Tables.Packets.ORPHANED_ORDERS, CallKey::bytes, OrderedCall.CODEC);
    count = staging.register(Spaces.PACKETS, Tables.Packets.ORPHANED_ORDER_COUNT, Codec.NUMBER, 0L);
  }

  void remindedOf(OrderedCall call) {
    Action action = history.call(call.parent(), call.index(), 0);
    var key = new CallKey(call.parent(), call.index());
    if (action != null) {
      askIfLost(call, action);
    } else if (awaited.get(key) == null) {
      awaited.put(key, call);
      count.set(count.get() + 1);
    }
  }

  void ran(Action action) {
    if (count.get() > 0 && action.origin() instanceof Origin.Called origin) {
      var key = new CallKey(origin.parent(), origin.index());
      OrderedCall call = awaited.get(key);
      if (call != null) {
        awaited.put(key, null);
        count.set(count.get() - 1);
        askIfLost(call, action);
      }
    }
  }

  private void askIfLost(OrderedCall call, Action action) {
    if (action.position().equals(call.ran())) {
      return;
    }
    String which =
        call.named().position().equals(call.ran())
            ? "this call when it was " + call.named()
            : call.named() + ", which this call had led to";
    followUps.accept(
        Ruling.Verdict.ask(
            new ActionId(id, action.position()),
            "Repair %d had an order about %s. This run is under no order"
                .formatted(call.repair(), which)));
  }
}
