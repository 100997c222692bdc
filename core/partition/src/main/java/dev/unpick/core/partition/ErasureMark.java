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
 * @param heir in an attached database, the row that has taken the key
 */
record ErasureMark(
    List<Long> stamps,
    int served,
    List<Position> erasures,
    boolean repeated,
    Position lastLate,
    Heir heir) {
  /**
   * Another row, whose insert has replaced the erased row's cells.
   *
   * @param number of that insert's entry in the journal
   */
  record Heir(State state, long number) {
    static final Heir NONE = new Heir(State.NONE, 0);

    enum State {
      NONE,
      STANDS,
      /** The insert is undone. */
      UNDONE,
      /** A repair may have put the erased row's values back, so the cells are due to be deleted. */
      OUSTED
    }

    Heir in(State other) {
      return new Heir(other, number);
    }
  }

  static final ErasureMark NONE =
      new ErasureMark(List.of(), 0, List.of(), false, Position.START, Heir.NONE);

  static final Codec<ErasureMark> CODEC =
      new Codec<>(
          (out, it) ->
              out.list(it.stamps, Encoder::number)
                  .number(it.served)
                  .list(it.erasures, Encoder::position)
                  .flag(it.repeated)
                  .position(it.lastLate)
                  .text(it.heir.state.name())
                  .number(it.heir.number),
          in ->
              new ErasureMark(
                  in.list(Decoder::number),
                  in.count(),
                  in.list(Decoder::position),
                  in.flag(),
                  in.hasMore() ? in.position() : Position.START,
                  in.hasMore() ? new Heir(Heir.State.valueOf(in.text()), in.number()) : Heir.NONE));

  ErasureMark with(List<Long> otherStamps, int otherServed) {
    return new ErasureMark(otherStamps, otherServed, erasures, repeated, lastLate, heir);
  }

  ErasureMark with(Heir other) {
    return new ErasureMark(stamps, served, erasures, repeated, lastLate, other);
  }

  /** Whether some of the key's rows have yet to be deleted. */
  boolean isDue() {
    return served < stamps.size() || heir.state == Heir.State.OUSTED;
  }
}
