package dev.unpick.node.replica;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the peers with which connections open in one direction only. Heartbeats cannot show that:
 * they travel on the leader's connections, and commands on everybody else's. The answers also say
 * how quick each peer is, and how full.
 */
final class Reach implements Links.Service {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] PING = {};

  // Counted in rounds, not in time, so that a pause of this process blames nobody.
  private static final int FRESH_ROUNDS = 2;
  private static final int SURE_ROUNDS = 4;

  private final Links links;
  private final Paces paces;
  private final GroupRoom room;
  private final Map<String, Long> calledIn = new ConcurrentHashMap<>();
  private final Map<String, Long> answeredIn = new ConcurrentHashMap<>();
  private final Map<String, Integer> oneWayRounds = new ConcurrentHashMap<>();
  private volatile long round;

  Reach(Links links, Paces paces, GroupRoom room) {
    this.room = room;
    this.paces = paces;
    this.links = links;
  }

  /** Once a second, from one thread, with the nodes that share a group with this one. */
  void keepUp(Collection<String> fellows) {
    long now = round + 1;
    round = now;
    room.keepUp();
    calledIn.values().removeIf(then -> now - then > FRESH_ROUNDS);
    answeredIn.values().removeIf(then -> now - then > FRESH_ROUNDS);
    // Whoever calls is called back, since it may count this node as a fellow.
    Set<String> peers = new HashSet<>(fellows);
    peers.addAll(calledIn.keySet());
    peers.remove(links.self());
    oneWayRounds.keySet().retainAll(peers);
    for (String peer : peers) {
      if (calledIn.containsKey(peer) == answeredIn.containsKey(peer)) {
        oneWayRounds.remove(peer);
      } else {
        oneWayRounds.merge(peer, 1, Integer::sum);
      }
      var _ =
          links
              .request(peer, Lane.REACH, PING, TIMEOUT)
              .thenAccept(answer -> answered(peer, answer));
    }
  }

  private void answered(String peer, byte[] answer) {
    answeredIn.put(peer, round);
    var in = new Decoder(answer);
    paces.heard(peer, in.bytes());
    room.heard(peer, in);
  }

  /**
   * Null unless such peers leave this node without a majority of these members, or it is too slow
   * to lead.
   */
  @Nullable String problem(List<String> members) {
    List<String> oneWay =
        members.stream().filter(it -> oneWayRounds.getOrDefault(it, 0) >= SURE_ROUNDS).toList();
    if (members.size() - oneWay.size() > members.size() / 2 || oneWay.isEmpty()) {
      return paces.problem();
    }
    return calledIn.containsKey(oneWay.getFirst())
        ? "Its node cannot connect to " + oneWay
        : oneWay + " cannot connect to its node";
  }

  @Override
  public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
    calledIn.put(peer, round);
    Encoder out = new Encoder().bytes(paces.own());
    room.tell(out);
    respond.accept(out.toBytes());
  }
}
