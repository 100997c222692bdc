package dev.unpick.core.link;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A call or an effect's result on its way to a handler.
 *
 * @param again it may have run before, in a history that is lost. Its outside effects then left
 *     under keys that are lost too, and so did those of its own calls
 */
public record Delivery(Origin origin, String key, String handler, String input, boolean again) {
  public static final Codec<Delivery> CODEC = new Codec<>(Delivery::write, Delivery::read);

  private static final int AGAIN = 64;

  public Delivery(Origin origin, String key, String handler, String input) {
    this(origin, key, handler, input, false);
  }

  public Delivery againIf(boolean mayHaveRun) {
    return mayHaveRun ? new Delivery(origin, key, handler, input, true) : this;
  }

  private static void write(Encoder out, Delivery delivery) {
    HistoryCodec.ORIGIN.writer().accept(delivery.again ? out.number(AGAIN) : out, delivery.origin);
    out.text(delivery.key).text(delivery.handler).text(delivery.input);
  }

  private static Delivery read(Decoder in) {
    int tag = in.count();
    Origin origin = HistoryCodec.readOrigin(tag == AGAIN ? in.count() : tag, in);
    return new Delivery(origin, in.text(), in.text(), in.text(), tag == AGAIN);
  }

  /** Only a call that a repair withdrew before it ran, or was fetched again, has no input. */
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
