package dev.unpick.core.partition;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import java.util.List;
import java.util.TreeSet;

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
   * The other rows whose inserts have replaced the erased row's cells.
   *
   * @param since the number in the journal of the first such insert
   * @param inserts the numbers of the latest of them that stand
   */
  record Heir(State state, long since, List<Long> inserts) {
    static final Heir NONE = new Heir(State.NONE, 0, List.of());

    private static final int MOST_INSERTS = 64;

    enum State {
      NONE,
      HOLDS,
      /** A repair has put the erased row's values back, so the cells are due to be deleted. */
      OUSTED
    }

    /** Takes the inserts in their order. */
    static Heir of(List<Long> inserts) {
      return new Heir(State.HOLDS, inserts.getFirst(), latest(inserts));
    }

    Heir withInsert(long number, boolean stands) {
      var all = new TreeSet<>(inserts);
      all.remove(number);
      if (stands && number >= since) {
        all.add(number);
      }
      return new Heir(state, since, latest(List.copyOf(all)));
    }

    private static List<Long> latest(List<Long> all) {
      return List.copyOf(all.subList(Math.max(0, all.size() - MOST_INSERTS), all.size()));
    }

    Heir ousted() {
      return new Heir(State.OUSTED, since, inserts);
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
                  .number(it.heir.since)
                  .list(it.heir.inserts, Encoder::number),
          in ->
              new ErasureMark(
                  in.list(Decoder::number),
                  in.count(),
                  in.list(Decoder::position),
                  in.flag(),
                  in.hasMore() ? in.position() : Position.START,
                  in.hasMore()
                      ? new Heir(
                          Heir.State.valueOf(in.text()), in.number(), in.list(Decoder::number))
                      : Heir.NONE));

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
