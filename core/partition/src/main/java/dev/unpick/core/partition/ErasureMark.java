package dev.unpick.core.partition;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import java.util.List;

/**
 * What a partition knows of one of its {@link ErasedKeys}.
 *
 * @param stamps the orders that name the key
 * @param served how many of those have had its rows deleted
 * @param erasures the actions that left it without a row
 * @param repeated whether the last order was given before a loss, and taken after it
 * @param lastLate the last action that is {@linkplain Action#erased erased} though it came later
 */
record ErasureMark(
    List<Long> stamps, int served, List<Position> erasures, boolean repeated, Position lastLate) {
  static final ErasureMark NONE = new ErasureMark(List.of(), 0, List.of(), false, Position.START);

  static final Codec<ErasureMark> CODEC =
      new Codec<>(
          (out, it) ->
              out.list(it.stamps, Encoder::number)
                  .number(it.served)
                  .list(it.erasures, Encoder::position)
                  .flag(it.repeated)
                  .position(it.lastLate),
          in ->
              new ErasureMark(
                  in.list(Decoder::number),
                  in.count(),
                  in.list(Decoder::position),
                  in.flag(),
                  in.hasMore() ? in.position() : Position.START));

  ErasureMark with(List<Long> otherStamps, int otherServed) {
    return new ErasureMark(otherStamps, otherServed, erasures, repeated, lastLate);
  }
}
