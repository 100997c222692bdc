package dev.unpick.core.control;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import java.util.List;

/**
 * Says that an attempt is drafted beside one that is publishing. Once it is applied, the partitions
 * that it touches pause that one and stop it from growing. It then publishes all at once, or not at
 * all. See journal/side-by-side.md.
 *
 * @param ahead the epoch of the other
 * @param settled the start, unless release 0.5.0 stored it: then the other cannot draft anything
 *     before this again
 */
public record Overtaking(long ahead, Position settled) {
  /** The low mark of a partition that is ready to publish, and the only frontier that is issued. */
  public static final Position DRAFTED = Position.before(Long.MAX_VALUE);

  /** The most that it may change. */
  public static final int MAX_ACTIONS = 2000;

  public static final Overtaking NONE = new Overtaking(0, Position.START);

  public static final Codec<Overtaking> CODEC =
      new Codec<>(
          (out, it) -> out.number(it.ahead).position(it.settled),
          in -> new Overtaking(in.number(), in.position()));

  /** Why a partition has given such an attempt up. */
  public enum Obstacle {
    SHARED_VALUE,
    TOO_LARGE;

    public static Obstacle read(Decoder in) {
      return in.constant(List.of(values()));
    }
  }
}
