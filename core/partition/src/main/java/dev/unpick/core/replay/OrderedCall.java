package dev.unpick.core.replay;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;

/**
 * A call that an order has named, or that has led to one that it named. The order knows its action
 * by a position, which a resume or a restore can lose. The caller knows it by parent and index.
 *
 * @param ran the position of the call's action
 * @param named the action that the order named
 * @param repair the one that has the order
 */
public record OrderedCall(Position parent, int index, Position ran, ActionId named, long repair) {
  public static final Codec<OrderedCall> CODEC =
      new Codec<>(
          (out, it) ->
              out.position(it.parent)
                  .number(it.index)
                  .position(it.ran)
                  .number(it.named.partition())
                  .position(it.named.position())
                  .number(it.repair),
          in ->
              new OrderedCall(
                  in.position(),
                  in.count(),
                  in.position(),
                  new ActionId(in.count(), in.position()),
                  in.number()));

  public static OrderedCall of(Action action, Origin.Called call, ActionId named, long repair) {
    return new OrderedCall(call.parent(), call.index(), action.position(), named, repair);
  }
}
