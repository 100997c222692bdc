package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Clock;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why an action is queued.
 *
 * @param cursors those that go on to later actions afterwards
 * @param offer a new input from its parent
 */
record Visit(List<Cursor> cursors, @Nullable Offer offer) {
  static final Visit PLAIN = new Visit(List.of(), null);

  static final Codec<Visit> CODEC =
      new Codec<>(
          (out, visit) ->
              out.list(
                      visit.cursors,
                      (o, c) ->
                          o.fixed(c.term)
                              .optional(c.row, Encoder::row)
                              .mask(c.cells)
                              .signed(c.lastClock))
                  .optional(
                      visit.offer,
                      (o, offer) ->
                          o.optional(offer.input, Encoder::text)
                              .optional(offer.created, HistoryCodec.ACTION.writer())),
          in ->
              new Visit(
                  in.list(
                      i -> new Cursor(i.fixed(), i.optional(Decoder::row), i.mask(), i.signed())),
                  in.optional(
                      i ->
                          new Offer(
                              i.optional(Decoder::text),
                              i.optional(HistoryCodec.ACTION.reader())))));

  /**
   * A walk over the readers of some cells. Only its next stop is queued, and cursors that meet
   * merge, so many changes to one cell cost one pass over its readers.
   *
   * @param row set for a row of this partition, where a set ends the walk for its cell
   * @param lastClock where it ends, or {@link #ENDLESS}
   */
  record Cursor(long term, @Nullable RowRef row, long cells, long lastClock) {
    static final long ENDLESS = -1;

    /**
     * Ends at the present: later readers are checked as they run, and following them too might
     * never end.
     */
    static Cursor over(RowRef row, long cells, Clock clock) {
      return new Cursor(Terms.row(row), row, cells, clock.read());
    }

    long stops() {
      return Terms.reads(cells) | (row == null ? 0 : Terms.sets(cells));
    }

    boolean reaches(Position position) {
      return lastClock == ENDLESS || position.clock() <= lastClock;
    }

    /** The two as one, or null if they walk different things. */
    @Nullable Cursor merge(Cursor other) {
      if (term != other.term || !Objects.equals(row, other.row)) {
        return null;
      }
      long last =
          lastClock == ENDLESS || other.lastClock == ENDLESS
              ? ENDLESS
              : Math.max(lastClock, other.lastClock);
      return new Cursor(term, row, cells | other.cells, last);
    }
  }

  /**
   * A call's input, or null if it is withdrawn.
   *
   * @param created the action, for a call that was not sent live
   */
  record Offer(@Nullable String input, @Nullable Action created) {}

  Visit plus(Visit later) {
    var all = new ArrayList<>(cursors);
    later.cursors.forEach(cursor -> addTo(all, cursor));
    return new Visit(all, later.offer == null ? offer : later.offer);
  }

  private static void addTo(List<Cursor> all, Cursor cursor) {
    for (int i = 0; i < all.size(); i++) {
      Cursor merged = all.get(i).merge(cursor);
      if (merged != null) {
        all.set(i, merged);
        return;
      }
    }
    all.add(cursor);
  }
}
