package dev.unpick.core.link;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Origin;
import org.jspecify.annotations.Nullable;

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

  /** Only a call that is fetched again, and that a repair has withdrawn, has no input. */
  public @Nullable String inputUnlessWithdrawn() {
    return input.isEmpty() && origin instanceof Origin.Called ? null : input;
  }

  /** The action that it comes from. */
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
