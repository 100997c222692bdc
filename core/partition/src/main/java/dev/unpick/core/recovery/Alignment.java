package dev.unpick.core.recovery;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Mends the numbers of {@link Links} after one end has lost something that the other had heard. It
 * asks that peer how far it has got, and sends it no packet until it has the answer.
 */
final class Alignment {
  private static final long REPEAT_MICROS = 150_000;

  /** What the owner of the links does about a loss. */
  interface Losses {
    /** The packets that a peer counts as acknowledged will not come. */
    void gap(int peer, Frame.Align theirs);
  }

  /**
   * A peer that has yet to answer. It outlasts leaders that got no answer.
   *
   * @param lastPacket the peer's packets up to this one are certainly of this history
   * @param ahead whether the peer has been found to have more
   */
  private record Unconfirmed(long lastPacket, HistoryLost lost, boolean ahead) {
    private static final int AHEAD = 1;
    private static final int STARTED_EMPTY = 2;

    static void write(Encoder out, Unconfirmed at) {
      int flags = (at.ahead ? AHEAD : 0) | (at.lost.startedEmpty() ? STARTED_EMPTY : 0);
      out.number(at.lastPacket).number(Math.max(1, at.lost.afterClock())).count(flags);
    }

    static Unconfirmed read(Decoder in) {
      long lastPacket = in.number();
      long clock = in.number();
      int flags = in.count();
      var lost = new HistoryLost(clock, clock, (flags & STARTED_EMPTY) != 0, false);
      return new Unconfirmed(lastPacket, lost.plus(HistoryLost.after(clock)), (flags & AHEAD) != 0);
    }
  }

  private final Links<?> links;
  private final Outputs post;
  private final IntFunction<@Nullable HistoryLost> lossSeenBy;
  private final Losses losses;
  private final Register<Map<Integer, Unconfirmed>> unconfirmed;

  /** This leader's own, so that an answer to an earlier one confirms nothing. */
  private long question;

  private long askedAt;

  /**
   * @param tag in {@link Spaces#PACKETS}
   */
  Alignment(
      Staging staging,
      char tag,
      Links<?> links,
      Outputs post,
      IntFunction<@Nullable HistoryLost> lossSeenBy,
      Losses losses) {
    this.lossSeenBy = lossSeenBy;
    this.links = links;
    this.post = post;
    this.losses = losses;
    Codec<Map<Integer, Unconfirmed>> codec =
        new Codec<>(
            (out, all) -> out.map(all, Encoder::count, Unconfirmed::write),
            in -> in.map(Decoder::count, Unconfirmed::read));
    unconfirmed = staging.register(Spaces.PACKETS, tag, codec, new TreeMap<>());
    unconfirmed.get().forEach((peer, at) -> links.holdAfter(peer, at.lastPacket));
  }

  void begin(int peer, HistoryLost lost) {
    Unconfirmed at =
        unconfirmed
            .get()
            .merge(
                peer,
                new Unconfirmed(links.acknowledgedBy(peer), lost, false),
                (first, _) ->
                    new Unconfirmed(first.lastPacket, first.lost.plus(lost), first.ahead));
    unconfirmed.set(unconfirmed.get());
    links.holdAfter(peer, at.lastPacket);
    askedAt = 0;
  }

  /** The peers whose numbers may still differ from this partition's. */
  Set<Integer> unconfirmed() {
    return unconfirmed.get().keySet();
  }

  /** Asks the peers that have not answered, if it is time. */
  void flush(long now) {
    if (!unconfirmed.get().isEmpty() && Math.abs(now - askedAt) >= REPEAT_MICROS) {
      question = question == 0 ? now : question;
      askedAt = now;
      unconfirmed.get().keySet().forEach(peer -> tell(peer, 0));
    }
  }

  void receive(int from, Frame.Align theirs, long now) {
    if (theirs.acknowledged() > links.receivedFrom(from)) {
      losses.gap(from, theirs);
    }
    Unconfirmed at = unconfirmed.get().get(from);
    if (at != null && question != 0 && theirs.answers() == question) {
      if (theirs.received() > at.lastPacket) {
        // Some of the packets that are held may be among those that it has, and nothing says which.
        long last = links.abandon(from, theirs.received(), now);
        unconfirmed.get().put(from, new Unconfirmed(last, at.lost, true));
        unconfirmed.set(unconfirmed.get());
        tell(from, 0);
      } else if (theirs.received() >= links.acknowledgedBy(from)) {
        unconfirmed.get().remove(from);
        unconfirmed.set(unconfirmed.get());
        links.release(from);
      }
    }
    if (theirs.question() != 0) {
      // The asker may have forgotten packets that wait here, and will use their numbers again.
      links.forgetArrivals(from);
      tell(from, theirs.question());
    }
  }

  private void tell(int peer, long answers) {
    Unconfirmed at = unconfirmed.get().get(peer);
    post.send(
        peer,
        new Frame.Align(
            links.epoch(),
            at == null ? 0 : question,
            answers,
            links.acknowledgedBy(peer),
            links.receivedFrom(peer),
            at != null && at.ahead,
            at == null ? lossSeenBy.apply(peer) : at.lost));
  }
}
