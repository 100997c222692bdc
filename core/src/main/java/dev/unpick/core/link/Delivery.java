package dev.unpick.core.link;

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

  /** Deliveries in one lane run in order, and hold up no other lane. Results have source 0. */
  public record Lane(int source, String key) {}

  public Lane lane() {
    return new Lane(origin instanceof Origin.Called call ? call.source() : 0, key);
  }
}
