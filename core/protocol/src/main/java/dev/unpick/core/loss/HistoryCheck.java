package dev.unpick.core.loss;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stamps a group's messages, and checks the stamps of those that it gets. A message is taken only
 * if neither group has lost anything that the other has heard from it.
 *
 * <p>A leader that has been replaced also lacks what its peers have heard. It commits nothing, so
 * nothing that it concludes gets out.
 */
public final class HistoryCheck {
  /**
   * A peer that has missed more leaders than this drops one message, and says what it has heard.
   */
  private static final int LEADERS_PER_MESSAGE = 4;

  /** What the group does about a finding. It joins the open batch. */
  public interface Listener {
    /** A peer has heard something from this group that is not in its history. */
    default void lost(int witness, Stamp heard, long now) {}

    /**
     * A peer may have lost actions up to a clock value, and had told this group of their results.
     */
    default void peerLostActions(int peer, long throughClock) {}

    /**
     * The first message of a peer's new leader is about to be taken.
     *
     * @param whole it has all that this group has heard from its predecessors
     */
    default void leaderChanged(int peer, Envelope.Stamps stamps, boolean whole) {}
  }

  /**
   * See {@link Envelope.Stamps}.
   *
   * @param disownedIn the batch of that leader's first message to disown a stamp, or 0. What it
   *     sent before does not allow for that loss
   */
  private record Heard(Stamp stamp, long lastActions, long disownedIn) {
    static final Heard NONE = new Heard(Stamp.NONE, 0, 0);
    static final Codec<Heard> CODEC = new Codec<>(Heard::write, Heard::read);

    private static void write(Encoder out, Heard heard) {
      Stamp.CODEC.writer().accept(out, heard.stamp);
      out.number(heard.lastActions).number(heard.disownedIn);
    }

    /** Format 3 has only the stamp, and formats 4 and 5 lack the last number. */
    private static Heard read(Decoder in) {
      Stamp stamp = Stamp.CODEC.reader().apply(in);
      return new Heard(
          stamp, in.hasMore() ? in.number() : stamp.batch(), in.hasMore() ? in.number() : 0);
    }
  }

  private final Staging staging;
  private final Outputs post;
  private final LeaderTerms tenures;
  private final LongSupplier mark;
  private final Listener listener;
  private final List<Stamp> latestLeaders;

  /** By peer, the latest stamp that was taken. Each includes those before, or disowns them. */
  private final StateTable<Integer, Heard> heard;

  /** By peer, the lost stamp of this group that the listener was last told of. */
  private final StateTable<Integer, Stamp> disowned;

  /** By peer, what it last said that it has heard of this group. */
  private final Map<Integer, Stamp> echoes = new HashMap<>();

  /**
   * @param mark see {@link Stamp#mark}
   */
  public HistoryCheck(
      Staging staging, Outputs post, LeaderTerms tenures, LongSupplier mark, Listener listener) {
    this.staging = staging;
    this.post = post;
    this.tenures = tenures;
    this.mark = mark;
    this.listener = listener;
    latestLeaders = tenures.earlier(LEADERS_PER_MESSAGE);
    heard =
        staging.table(
            Spaces.PACKETS, Tables.Packets.HEARD, peer -> Keys.of(peer.longValue()), Heard.CODEC);
    disowned =
        staging.table(
            Spaces.PACKETS,
            Tables.Packets.DISOWNED,
            peer -> Keys.of(peer.longValue()),
            Stamp.CODEC);
  }

  /** Whether a message's frames may be taken. If not, its sender is told why. */
  public boolean admit(Envelope envelope, long now) {
    Envelope.Stamps stamps = envelope.stamps();
    if (stamps == null) {
      return true;
    }
    boolean theirsIsWhole = hear(envelope.from(), stamps);
    boolean oursIsWhole = checkEcho(envelope.from(), stamps.heard(), now);
    if (!theirsIsWhole) {
      post.send(envelope.from(), new Frame.Ping());
    } else if (!stamps.heard().equals(Stamp.NONE) && !isConfirmedBy(envelope.from())) {
      post.address(envelope.from());
    }
    return theirsIsWhole && oursIsWhole;
  }

  private boolean hear(int peer, Envelope.Stamps stamps) {
    Heard before = Objects.requireNonNullElse(heard.get(peer), Heard.NONE);
    Stamp last = before.stamp;
    Stamp next = stamps.own();
    long disownedIn = before.disownedIn;
    if (last.tenure() != next.tenure()) {
      disownedIn = 0;
      if (stamps.disowned().covers(last) && !last.equals(Stamp.NONE)) {
        disownedIn = next.batch();
        if (!stamps.follow(new Stamp(last.tenure(), before.lastActions, 0))) {
          listener.peerLostActions(peer, last.mark());
        }
      } else if (!stamps.follow(last)) {
        return false;
      }
      listener.leaderChanged(peer, stamps, stamps.follow(last));
    }
    if (!last.covers(next)) {
      heard.putLazily(peer, new Heard(next, stamps.lastActions(), disownedIn));
    }
    return next.batch() >= disownedIn;
  }

  private boolean checkEcho(int peer, Stamp echo, long now) {
    echoes.put(peer, echo);
    boolean included = tenures.includes(echo);
    if (!included && !disownedTo(peer).covers(echo)) {
      disowned.put(peer, echo);
      listener.lost(peer, echo, now);
    }
    return included;
  }

  /** Whether a peer has compared all that it had heard with this leader's history. */
  public boolean isConfirmedBy(int peer) {
    return echoes.getOrDefault(peer, Stamp.NONE).tenure() == tenures.own();
  }

  /** The last loss that a peer has shown. If that goes back too, it has to deal with it again. */
  public @Nullable HistoryLost lossSeenBy(int peer) {
    Stamp lost = disowned.get(peer);
    return lost == null ? null : tenures.lostWith(lost);
  }

  /** Changes if a peer that would have refused a message might take the next. */
  public long digest(int peer) {
    Stamp echo = echoes.getOrDefault(peer, Stamp.NONE);
    return Hashes.of(Hashes.of(heardOf(peer).tenure(), echo.tenure()), disownedTo(peer).batch());
  }

  /** The first group after one from which anything was ever taken. */
  public OptionalInt nextHeardOf(int after) {
    return heard.scan(heardKey(after + 1), heardKey(Integer.MAX_VALUE), 1).stream()
        .mapToInt(found -> Math.toIntExact(ByteBuffer.wrap(found.key()).getLong(1)))
        .findFirst();
  }

  private static byte[] heardKey(int peer) {
    return ByteBuffer.allocate(1 + Long.BYTES)
        .put((byte) Tables.Packets.HEARD)
        .put(Keys.of(peer))
        .array();
  }

  /** Stamps all that is in the post. Call it last before a seal. */
  public void stampMessages() {
    post.stamp(peer -> stampsFor(peer, latestLeaders));
  }

  /** For a message that may reach a peer which has missed many leaders, and cannot answer. */
  public Envelope.Stamps stampsFor(int peer, int leaders) {
    return stampsFor(peer, tenures.earlier(leaders));
  }

  private Envelope.Stamps stampsFor(int peer, List<Stamp> leaders) {
    Stamp own = tenures.stamp(mark.getAsLong());
    if (isConfirmedBy(peer)) {
      return new Envelope.Stamps(
          own, staging.lastRecordBatch(), List.of(), Stamp.NONE, heardOf(peer));
    }
    var earlier = new ArrayList<>(leaders);
    Stamp echo = echoes.get(peer);
    if (echo != null && tenures.includes(echo)) {
      earlier.add(echo);
    }
    return new Envelope.Stamps(
        own, staging.lastRecordBatch(), earlier, disownedTo(peer), heardOf(peer));
  }

  private Stamp heardOf(int peer) {
    return Objects.requireNonNullElse(heard.get(peer), Heard.NONE).stamp;
  }

  private Stamp disownedTo(int peer) {
    return Objects.requireNonNullElse(disowned.get(peer), Stamp.NONE);
  }
}
