package dev.unpick.core.replay;

import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is to be done at one position of a key.
 *
 * @param judged whether the action there is to be looked at
 * @param rebased whether another epoch may have changed its history since it was last looked at
 * @param cursors those that go on to later actions afterwards
 * @param offer a new input from its parent
 * @param asks other actions' questions about the key's rows
 * @param recorded the action, if it has been loaded anyway; this is not stored
 * @param serials the new numbers that its replay has been granted; nor are these
 */
public record Visit(
    boolean judged,
    boolean rebased,
    List<Cursor> cursors,
    @Nullable Offer offer,
    List<Asked> asks,
    @Nullable Action recorded,
    List<SerialGrant> serials) {
  public static final Visit PLAIN = of(null, null);
  public static final Visit REBASED =
      new Visit(true, true, List.of(), null, List.of(), null, List.of());

  public static final Codec<Visit> CODEC =
      new Codec<>(
          (out, visit) ->
              out.number(visit.rebased ? 2 : visit.judged ? 1 : 0)
                  .list(visit.cursors, Cursor.CODEC.writer())
                  .optional(visit.offer, Offer.CODEC.writer())
                  .list(visit.asks, Asked::write)
                  .flag(false),
          in -> {
            long kind = in.number();
            List<Cursor> cursors = in.list(Cursor.CODEC.reader());
            Offer offer = in.optional(Offer.CODEC.reader());
            List<Asked> asks = in.list(Asked::read);
            // Releases up to 0.6.0 could keep a draft of 0.3.0 here.
            var _ = in.optional(HistoryCodec.REVISION.reader());
            return new Visit(kind > 0, kind == 2, cursors, offer, asks, null, List.of());
          });

  /**
   * A call's input, or null if it is withdrawn.
   *
   * @param created the action, for a call that was not sent live
   */
  public record Offer(@Nullable String input, @Nullable Action created) {
    public static final Codec<Offer> CODEC =
        new Codec<>(
            (out, offer) ->
                out.optional(offer.input, Encoder::text)
                    .optional(offer.created, HistoryCodec.ACTION.writer()),
            in -> new Offer(in.optional(Decoder::text), in.optional(HistoryCodec.ACTION.reader())));
  }

  /** An ask, and the partition that waits for its answer. */
  public record Asked(int from, Message.Ask ask) {
    private static void write(Encoder out, Asked asked) {
      Message.CODEC.writer().accept(out.number(asked.from), asked.ask);
    }

    private static Asked read(Decoder in) {
      return new Asked(in.count(), (Message.Ask) Message.CODEC.reader().apply(in));
    }
  }

  /** Thousands may be queued, so one keeps its action only if that is small. */
  public static Visit of(@Nullable Offer offer, @Nullable Action recorded) {
    boolean small =
        recorded != null
            && recorded.run().loadedChars() + recorded.run().outputChars() <= QuotaMeter.ORDINARY;
    return new Visit(true, false, List.of(), offer, List.of(), small ? recorded : null, List.of());
  }

  public static Visit of(Cursor cursor) {
    return new Visit(true, false, List.of(cursor), null, List.of(), null, List.of());
  }

  public static Visit of(Asked asked) {
    return new Visit(false, false, List.of(), null, List.of(asked), null, List.of());
  }

  public static Visit of(List<SerialGrant> granted) {
    return new Visit(true, false, List.of(), null, List.of(), null, granted);
  }

  /** The two as one. The other was queued later, unless it is said to be older. */
  public Visit plus(Visit other, boolean older) {
    return older ? other.plus(this) : plus(other);
  }

  public Visit plus(Visit later) {
    var all = new ArrayList<>(cursors);
    later.cursors.forEach(cursor -> addTo(all, cursor));
    return new Visit(
        judged || later.judged,
        rebased || later.rebased,
        all,
        later.offer == null ? offer : later.offer,
        join(asks, later.asks),
        recorded == null ? later.recorded : recorded,
        join(serials, later.serials));
  }

  /** The same, with no cursor going on past a clock value. */
  public Visit endingBy(long clock) {
    if (cursors.isEmpty()) {
      return this;
    }
    var ending = new ArrayList<>(cursors);
    ending.replaceAll(cursor -> cursor.endingBy(clock));
    return new Visit(judged, rebased, ending, offer, asks, recorded, serials);
  }

  /** The same, without the action. */
  public Visit unloaded() {
    return recorded == null
        ? this
        : new Visit(judged, rebased, cursors, offer, asks, null, serials);
  }

  /** What is left once the first ask has been answered. */
  Visit answered() {
    return new Visit(
        judged,
        rebased,
        cursors,
        offer,
        List.copyOf(asks.subList(1, asks.size())),
        recorded,
        serials);
  }

  /** The action, if it is offered as a call that was not sent live. */
  public @Nullable Action created() {
    return offer == null ? null : offer.created;
  }

  /** About how much memory it takes. */
  public int weight() {
    int weight = 256;
    for (int index = 0; index < cursors.size(); index++) {
      weight += cursors.get(index).weight();
    }
    return weight
        + (recorded == null ? 0 : QuotaMeter.ORDINARY)
        + (offer == null || offer.input == null ? 0 : offer.input.length());
  }

  private static <T> List<T> join(List<T> one, List<T> other) {
    return other.isEmpty() ? one : Stream.concat(one.stream(), other.stream()).distinct().toList();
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
