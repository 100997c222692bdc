package dev.unpick.core.recovery;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.link.RelayMessage;
import dev.unpick.core.link.RelayMessage.Carried;
import dev.unpick.core.link.RelayMessage.Wanted;
import dev.unpick.core.link.RelayStore;
import dev.unpick.core.loss.HistoryCheck;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Lets a repair, and the work after it, end although two partitions are never up together. Each
 * leaves copies of its packets and acknowledgements at the coordinator's {@link RelayStore}, which
 * is only a slow network to the links.
 *
 * <p>A parcel passes the {@link HistoryCheck} like any message. If either partition has lost what
 * the other had heard, the two must meet. See journal/never-up-together.md.
 */
final class Relay {
  /** For all peers together. A longer backlog takes more turns. */
  private static final int MOST_PACKETS = 4096;

  /** A peer that has missed more leaders than this takes one more turn. */
  private static final int LEADERS = 256;

  /** About as long as the coordinator takes to find a partition silent. */
  private static final long BACKLOG_MICROS = 500_000;

  private final int self;
  private final Outputs post;
  private final HistoryCheck check;
  private final long tenure;
  private final Links<?> calls;
  private final Supplier<List<Links<?>>> epochs;
  private final Supplier<List<Links<?>>> afterRepairs;
  private Map<Integer, Long> wanted = Map.of();
  private long checkedAt;

  /**
   * @param epochs the links of the open ones
   * @param afterRepairs the links of netting and of reviews
   */
  Relay(
      int self,
      Outputs post,
      HistoryCheck check,
      long tenure,
      Links<?> calls,
      Supplier<List<Links<?>>> epochs,
      Supplier<List<Links<?>>> afterRepairs) {
    this.self = self;
    this.post = post;
    this.check = check;
    this.tenure = tenure;
    this.calls = calls;
    this.epochs = epochs;
    this.afterRepairs = afterRepairs;
  }

  /** Returns the contents of a parcel that may be taken. */
  Optional<Envelope> receive(RelayMessage message, long now) {
    return switch (message) {
      case Wanted it -> {
        wanted = it.held();
        yield Optional.empty();
      }
      case Carried it -> open(Envelope.CODEC.decode(it.parcel()), now);
      case RelayMessage.Backlog _ -> Optional.empty(); // Only the coordinator is told that.
    };
  }

  private Optional<Envelope> open(Envelope parcel, long now) {
    if (!check.admit(parcel, now)) {
      return Optional.empty();
    }
    for (Links<?> links : epochs.get()) {
      for (Frame frame : parcel.frames()) {
        if (frame instanceof Frame.Ack ack && ack.epoch() == links.epoch()) {
          links.proven(parcel.from(), ack.number());
        }
      }
    }
    return Optional.of(parcel);
  }

  /** The coordinator knows who repairs with whom, but must be told of other backlogs. */
  void reportBacklogs(long now) {
    if (Math.abs(now - checkedAt) < BACKLOG_MICROS / 2) {
      return;
    }
    checkedAt = now;
    var peers = new TreeSet<Integer>();
    afterRepairs.get().forEach(links -> peers.addAll(links.unansweredFor(BACKLOG_MICROS, now)));
    if (!peers.isEmpty()) {
      var backlog = new RelayMessage.Backlog(List.copyOf(peers));
      post.send(Catalog.COORDINATOR, new Frame.Relayed(backlog));
    }
  }

  /** Call it last before a seal, when the links have been flushed. Some peers get nothing. */
  void flush(Set<Integer> held) {
    if (wanted.isEmpty()) {
      return;
    }
    List<Integer> peers =
        wanted.keySet().stream()
            .filter(peer -> !held.contains(peer) && !linksWith(peer).isEmpty())
            .toList();
    for (int peer : peers) {
      pack(peer, peers.size());
    }
    wanted = Map.of();
  }

  /** Calls go with a repair's packets, since an amendment is kept until its call has run. */
  private List<Links<?>> linksWith(int peer) {
    var all = new ArrayList<Links<?>>(usedWith(peer, epochs.get()));
    if (!all.isEmpty()) {
      all.addFirst(calls);
    }
    all.addAll(usedWith(peer, afterRepairs.get()));
    return all;
  }

  private static List<Links<?>> usedWith(int peer, List<Links<?>> all) {
    return all.stream()
        .filter(links -> links.lastPacketTo(peer) > 0 || links.receivedFrom(peer) > 0)
        .toList();
  }

  private void pack(int peer, int parcels) {
    List<Links<?>> all = linksWith(peer);
    int shares = parcels * all.size();
    int most = Math.max(1, MOST_PACKETS / shares);
    long edition = Hashes.of(tenure, check.digest(peer));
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
      frames.addAll(links.unacknowledged(peer, new Quota(most, QuotaMeter.LIMIT / shares + 1)));
    }
    var parcel = new Envelope(self, check.stampsFor(peer, LEADERS), frames);
    var carried = new Carried(peer, edition, Envelope.CODEC.encode(parcel));
    post.send(Catalog.COORDINATOR, new Frame.Relayed(carried));
  }
}
