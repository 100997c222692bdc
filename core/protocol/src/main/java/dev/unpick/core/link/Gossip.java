package dev.unpick.core.link;

import dev.unpick.core.GossipPeers;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.codec.Codec;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks other partitions who is revoked, while the coordinator is out of reach. A new leader may
 * have missed a revocation, so it serves only once the coordinator has answered it, or every peer
 * has, or those that can be reached have had their time. One peer's word is not enough, since that
 * peer may have been down too.
 */
public final class Gossip {
  /** The longest that a new leader waits. */
  public static final long PATIENCE_MICROS = 500_000;

  /** The coordinator normally answers a new leader sooner, so that no peer is asked. */
  private static final long URGENT_ROUND_MICROS = 50_000;

  /** The coordinator speaks once a second at least. */
  private static final long SILENCE_MICROS = 1_500_000;

  private static final long ROUND_MICROS = 250_000;
  private static final int PEERS_PER_ROUND = 8;

  private record Message(boolean asks, long version, List<RevocationLog.Change> changes) {
    static final Codec<Message> CODEC =
        new Codec<>(
            (out, message) ->
                out.flag(message.asks)
                    .number(message.version)
                    .list(message.changes, RevocationLog.Change.CODEC.writer()),
            in ->
                new Message(in.flag(), in.number(), in.list(RevocationLog.Change.CODEC.reader())));
  }

  private final RevocationLog log;
  private final Outputs post;
  private final int self;
  private final boolean alone;

  private final BitSet answered = new BitSet();
  private GossipPeers peers;
  private boolean begun;
  private boolean informed;
  private boolean directed;
  private long waitingSince;
  private long askedAt;
  private long turn;

  public Gossip(RevocationLog log, Outputs post, int self, int partitions) {
    this.log = log;
    this.post = post;
    this.self = self;
    alone = partitions == 1;
    peers = GossipPeers.all(partitions);
    turn = self;
  }

  public void use(GossipPeers hosts) {
    peers = hosts;
    advertise();
  }

  /** Call it whenever the log may have grown. */
  public void advertise() {
    peers.advertise(log.version());
  }

  /** Whether this leader knows all that it can find out. It then stays so. */
  public boolean isInformed(long now) {
    if (!begun) {
      begun = true;
      waitingSince = now;
      askedAt = now;
    }
    informed = informed || Math.abs(now - waitingSince) >= PATIENCE_MICROS;
    return informed;
  }

  /** The coordinator has answered this leader, and the log is as long as its own. */
  public void directed(long now) {
    begun = true;
    informed = true;
    directed = true;
    waitingSince = now;
  }

  public void tick(long now) {
    if (!isInformed(now)) {
      if (Math.abs(now - askedAt) >= URGENT_ROUND_MICROS) {
        askedAt = now;
        peers.refresh(true);
        unanswered().forEach(this::ask);
      }
      informed = hasHeardEnough();
    } else if ((!directed || Math.abs(now - waitingSince) >= SILENCE_MICROS)
        && Math.abs(now - askedAt) >= ROUND_MICROS) {
      askedAt = now;
      peers.refresh(false);
      List<Integer> candidates = peers.mayKnowMoreThan(log.version());
      for (int i = Math.min(PEERS_PER_ROUND, candidates.size()); i > 0; i--) {
        ask(candidates.get(Math.floorMod(turn++, candidates.size())));
      }
    }
  }

  public void receive(int from, Frame.Gossip frame, long now) {
    Message message = Message.CODEC.decode(frame.bytes());
    if (message.asks) {
      send(from, new Message(false, log.version(), log.after(message.version)));
      return;
    }
    long before = log.version();
    log.take(message.changes);
    advertise();
    if (log.version() >= message.version) {
      answered.set(from);
      informed = informed || hasHeardEnough();
    } else if (log.version() > before) {
      // A long way behind is no reason to give up on a peer that answers.
      waitingSince = informed ? waitingSince : now;
      ask(from);
    }
  }

  /** A lone partition has only the coordinator to hear from, and gives that its time. */
  private boolean hasHeardEnough() {
    return !alone && peers.hasHeardAll() && unanswered().findAny().isEmpty();
  }

  private Stream<Integer> unanswered() {
    return peers.mayKnowMoreThan(log.version()).stream()
        .filter(peer -> peer != self && !answered.get(peer));
  }

  private void ask(int peer) {
    if (peer != self) {
      send(peer, new Message(true, log.version(), List.of()));
    }
  }

  private void send(int peer, Message message) {
    post.send(peer, new Frame.Gossip(Message.CODEC.encode(message)));
  }
}
