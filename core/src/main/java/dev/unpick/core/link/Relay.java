package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.link.RelayMessage.Asking;
import dev.unpick.core.link.RelayMessage.Carried;
import dev.unpick.core.link.RelayMessage.Taken;
import dev.unpick.core.link.RelayMessage.Wanted;
import dev.unpick.core.state.Growth;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a repair end although two partitions are never up together. Each leaves copies of its
 * packets and acknowledgements at the coordinator's {@link Depot}, which is only a slow network to
 * the links.
 *
 * <p>No leader of either is there to answer the other's {@link Alignment} or {@link Witness}. So a
 * {@link Parcel} has its own proof that neither has lost what the other has heard of it. One that
 * lacks it is dropped, and the two must then meet. See journal/never-up-together.md.
 */
public final class Relay {
  /** For all peers together. A longer backlog takes more turns. */
  private static final int MOST_PACKETS = 4096;

  private final int self;
  private final Post post;
  private final Witness witness;
  private final Ancestry ancestry;
  private final Links<?> calls;
  private final Alignment alignment;
  private final Supplier<List<Links<?>>> epochs;

  /** By peer, the stamp of its last question or parcel. */
  private final Shelf<Integer, Stamp> latest;

  private final Shelf<Integer, Taken> taken;

  /** Stored only in the flush, since a batch that begins sooner moves an idle clock's ceiling. */
  private final List<Integer> met = new ArrayList<>();

  private Map<Integer, Long> wanted = Map.of();

  /**
   * @param alignment that of the calls
   * @param epochs the links of the open ones
   */
  public Relay(
      int self,
      Staging staging,
      Post post,
      Witness witness,
      Alibi alibi,
      Links<?> calls,
      Alignment alignment,
      Supplier<List<Links<?>>> epochs) {
    this.self = self;
    this.post = post;
    this.witness = witness;
    this.calls = calls;
    this.alignment = alignment;
    this.epochs = epochs;
    ancestry = new Ancestry(staging, alibi::stamp);
    latest = staging.shelf(Spaces.PACKETS, 'l', peer -> Keys.of(peer.longValue()), Stamp.CODEC);
    taken = staging.shelf(Spaces.PACKETS, 't', peer -> Keys.of(peer.longValue()), Taken.CODEC);
  }

  /** Returns the contents of a parcel that may be taken. */
  public Optional<Envelope> receive(int from, RelayMessage message) {
    switch (message) {
      case Wanted it -> wanted = it.held();
      case Asking it -> meet(from, it.leader());
      case Taken it -> trust(from, it);
      case Carried it -> {
        return open(it.peer(), Parcel.CODEC.decode(it.parcel()));
      }
    }
    return Optional.empty();
  }

  /** The answer follows, in which packets that came in parcels would look like a loss. */
  private void meet(int peer, Stamp leader) {
    Stamp last = latest.get(peer);
    if (last == null || last.tenure() != leader.tenure()) {
      latest.putLazily(peer, leader);
      met.add(peer);
    }
    Taken had = taken.get(peer);
    if (had != null) {
      post.send(peer, new Frame.Relayed(had));
    }
  }

  private void trust(int peer, @Nullable Taken theirs) {
    if (theirs != null && Ancestry.includes(ancestry.leaders(), theirs.parcel())) {
      alignment.trust(peer, theirs.packets());
    }
  }

  private Optional<Envelope> open(int peer, Parcel parcel) {
    long received = calls.receivedFrom(peer);
    Taken had = taken.get(peer);
    List<Long> packets = parcel.callPackets();
    boolean sameCalls =
        received <= parcel.confirmed()
            || (had != null && received <= had.packets() && parcel.follows(had.parcel()));
    if (!sameCalls
        || (!packets.isEmpty() && packets.getFirst() > received + 1)
        || !parcel.follows(latest.get(peer))
        || !parcel.follows(witness.heardOf(peer))
        || !Ancestry.includes(ancestry.leaders(), parcel.heard())) {
      return Optional.empty();
    }
    if (!parcel.stamp().equals(latest.get(peer))) {
      latest.put(peer, parcel.stamp());
    }
    witness.hear(peer, parcel.stamp());
    if (!packets.isEmpty() && packets.getLast() > received) {
      taken.put(peer, new Taken(parcel.stamp(), packets.getLast()));
    }
    trust(peer, parcel.taken());
    epochs.get().forEach(links -> links.proven(peer, parcel.acknowledged(links.epoch())));
    return Optional.of(parcel.contents());
  }

  /** Call it last before a seal, when the links have been flushed. */
  public void flush() {
    met.forEach(peer -> latest.put(peer, latest.get(peer)));
    met.clear();
    post.precede(
        frame -> frame instanceof Frame.Align align && align.question() != 0,
        () -> new Frame.Relayed(new Asking(ancestry.stamp())));
    if (wanted.isEmpty()) {
      return;
    }
    List<Integer> peers =
        wanted.keySet().stream().filter(peer -> !repairsWith(peer).isEmpty()).toList();
    for (int peer : peers) {
      pack(peer, peers.size());
    }
    wanted = Map.of();
  }

  private List<Links<?>> repairsWith(int peer) {
    return epochs.get().stream()
        .filter(links -> links.lastPacketTo(peer) > 0 || links.receivedFrom(peer) > 0)
        .toList();
  }

  /** Calls go too, since an amendment is kept until its call has run. */
  private void pack(int peer, int parcels) {
    var all = new ArrayList<Links<?>>(repairsWith(peer));
    all.addFirst(calls);
    int shares = parcels * all.size();
    int most = Math.max(1, MOST_PACKETS / shares);
    long edition = ancestry.stamp().tenure();
    for (Links<?> links : all) {
      long acknowledged = links.acknowledgedBy(peer);
      long last = Math.min(links.lastPacketTo(peer), acknowledged + most);
      for (long figure : List.of(links.epoch(), acknowledged, last, links.receivedFrom(peer))) {
        edition = Hashes.of(edition, figure);
      }
    }
    if (Objects.equals(wanted.get(peer), edition)) {
      return;
    }
    var frames = new ArrayList<Frame>();
    for (Links<?> links : all) {
      frames.add(new Frame.Ack(links.epoch(), links.receivedFrom(peer)));
      frames.addAll(links.unacknowledged(peer, new Quota(most, Growth.LIMIT / shares + 1)));
    }
    var parcel =
        new Parcel(
            ancestry.leaders(),
            witness.heardOf(peer),
            taken.get(peer),
            calls.limitFor(peer),
            new Envelope(self, frames));
    var carried = new Carried(peer, edition, Parcel.CODEC.encode(parcel));
    post.send(Catalog.COORDINATOR, new Frame.Relayed(carried));
  }
}
