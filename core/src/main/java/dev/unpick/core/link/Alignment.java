package dev.unpick.core.link;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Links} working after one end has gone back in time, as in a resume or a restore. No
 * leader can tell that from its own store. So each asks every peer how far it has got, and gives a
 * new packet no number on the wire until it has the answer.
 *
 * <p>A leader that has been replaced finds its peers ahead too. It commits nothing, so nothing that
 * it concludes gets out. See journal/going-back-in-time.md.
 */
public final class Alignment {
  private static final long REPEAT_MICROS = 150_000;

  /** What the owner of the links does about a loss. */
  public interface Losses {
    /**
     * The packets up to one will not come. This end has lost them, or else their sender has lost
     * track of which it had sent.
     *
     * @param lostAfter see {@link Frame.Align}
     */
    void gap(int peer, long packets, @Nullable Long lostAfter);
  }

  /**
   * Where this end stood when a leader first had to ask. It outlasts leaders that got no answer.
   *
   * @param clock before that of any action that may be lost
   * @param lost whether the peer has been found ahead
   */
  private record Unconfirmed(long lastPacket, long clock, boolean lost) {}

  private final Links<?> links;
  private final Post post;
  private final Losses losses;
  private final Register<Map<Integer, Unconfirmed>> unconfirmed;

  /** This leader's own, so that an answer to an earlier one confirms nothing. */
  private long question;

  private long askedAt;

  /**
   * @param tag in {@link Spaces#PACKETS}
   * @param clock before that of any action that this leader's store may have lost
   */
  public Alignment(
      Staging staging,
      char tag,
      Links<?> links,
      Post post,
      List<Integer> peers,
      long clock,
      Losses losses) {
    this.links = links;
    this.post = post;
    this.losses = losses;
    Codec<Map<Integer, Unconfirmed>> codec =
        new Codec<>(
            (out, all) ->
                out.map(
                    all,
                    Encoder::count,
                    (o, at) -> o.number(at.lastPacket).number(at.clock).flag(at.lost)),
            in -> in.map(Decoder::count, i -> new Unconfirmed(i.number(), i.number(), i.flag())));
    unconfirmed = staging.register(Spaces.PACKETS, tag, codec, new TreeMap<>());
    for (int peer : peers) {
      unconfirmed.get().putIfAbsent(peer, new Unconfirmed(links.lastPacketTo(peer), clock, false));
    }
    unconfirmed.setLazily(unconfirmed.get());
    unconfirmed.get().forEach((peer, at) -> links.holdAfter(peer, at.lastPacket));
  }

  /** Asks the peers that have not answered, if it is time. */
  public void flush(long now) {
    if (!unconfirmed.get().isEmpty() && Math.abs(now - askedAt) >= REPEAT_MICROS) {
      question = question == 0 ? now : question;
      askedAt = now;
      unconfirmed.get().keySet().forEach(peer -> tell(peer, 0));
    }
  }

  public void receive(int from, Frame.Align theirs, long now) {
    if (theirs.acknowledged() > links.receivedFrom(from)) {
      losses.gap(from, theirs.acknowledged(), theirs.lostAfter());
    }
    Unconfirmed at = unconfirmed.get().get(from);
    if (at != null && question != 0 && theirs.answers() == question) {
      if (theirs.received() > at.lastPacket) {
        // Some of the packets that are held may be among those that it has, and nothing says which.
        long last = links.abandon(from, theirs.received(), now);
        unconfirmed.get().put(from, new Unconfirmed(last, at.clock, true));
        unconfirmed.set(unconfirmed.get());
        tell(from, 0);
      } else if (theirs.received() >= links.acknowledgedBy(from)) {
        confirm(from, at);
      }
    }
    if (theirs.question() != 0) {
      // The asker may have forgotten packets that wait here, and will use their numbers again.
      links.forgetArrivals(from);
      tell(from, theirs.question());
    }
  }

  private void confirm(int peer, Unconfirmed at) {
    unconfirmed.get().remove(peer);
    links.release(peer);
    // A loss from clock 0 would be taken for the loss of everything.
    if (links.lastPacketTo(peer) > at.lastPacket || at.clock == 0) {
      unconfirmed.set(unconfirmed.get());
    } else {
      unconfirmed.setLazily(unconfirmed.get());
    }
  }

  /** As far as a peer has the packets up to a number, they are known to be this history's. */
  void trust(int peer, long packets) {
    Unconfirmed at = unconfirmed.get().get(peer);
    if (at != null && packets > at.lastPacket) {
      unconfirmed.get().put(peer, new Unconfirmed(packets, at.clock, at.lost));
      unconfirmed.set(unconfirmed.get());
      links.holdAfter(peer, packets);
    }
  }

  /** A clock value before any action that a silent peer may show to be lost. */
  public long confirmed(long ifNone) {
    return unconfirmed.get().values().stream().mapToLong(at -> at.clock).min().orElse(ifNone);
  }

  /** The peers that have yet to answer this leader. */
  public Set<Integer> silent() {
    return Collections.unmodifiableSet(unconfirmed.get().keySet());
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
            at != null && at.lost ? at.clock : null));
  }
}
