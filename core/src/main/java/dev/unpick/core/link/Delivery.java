package dev.unpick.core.link;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Origin;

/** A call or an effect's result on its way to a handler. */
public record Delivery(Origin origin, String key, String handler, String input) {
  public static final Codec<Delivery> CODEC =
      new Codec<>(
          (out, delivery) -> {
            HistoryCodec.ORIGIN.writer().accept(out, delivery.origin);
            out.text(delivery.key).text(delivery.handler).text(delivery.input);
          },
          in ->
              new Delivery(
                  HistoryCodec.ORIGIN.reader().apply(in), in.text(), in.text(), in.text()));

  private static final String LOSS = "$lost";

  /** Not a call, but word that its sender has lost the actions after one, with their calls. */
  public static Delivery lossAfter(Position lastKept) {
    return new Delivery(new Origin.Result(lastKept, ""), "", LOSS, "");
  }

  public boolean isLoss() {
    return handler.equals(LOSS);
  }

  /** The action that it comes from, or for a loss the last that was kept. */
  public Position cause() {
    return switch (origin) {
      case Origin.Called call -> call.parent();
      case Origin.Result result -> result.action();
      case Origin.Request _ -> throw new IllegalStateException("A request is never delivered");
    };
  }

  /** Deliveries in one lane run in order, and hold up no other lane. Results have source 0. */
  public record Lane(int source, String key) {}

  public Lane lane() {
    return new Lane(origin instanceof Origin.Called call ? call.source() : 0, key);
  }
}
