package dev.unpick.core.link;

import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exactly-once, ordered delivery to and from every other partition. Messages to a peer are packed
 * into numbered packets, which are stored with the state that caused them and resent until the peer
 * has committed them. A receiver holds arrived packets in memory, and takes them when it has time.
 * Recovery mends the numbers if either end has gone back in time.
 */
public final class Links<M> {
  private static final long TAKING_MICROS = 2_000_000;

  /** A packet is taken whole, so its size bounds how long live requests wait behind one. */
  private static final int PACKET_BYTES = 4 * 1024;

  private static final int WINDOW_PACKETS = 128;
  private static final long RESEND_MICROS = 150_000;

  /** A packet is as large as its largest message. Past this size, it may wait for its turn. */
  private static final int LARGE_BYTES = 4 * PACKET_BYTES;

  /** A silent peer gets a large packet ever more rarely, down to once in this many resend times. */
  private static final int MOST_RESEND_TIMES = 16;

  /** Only ever read. */
  private static final Peer UNUSED = new Peer();

  private final Map<Integer, Long> movedAt = new TreeMap<>();
  private final Staging staging;
  private final long epoch;
  private final Outputs post;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private long arrivedBytes;
  private long abandonedIn;

  /** In a flush, what is left for large packets that exceed their peers' shares. */
  private long spareBytes;

  /** The peer that last drew on that. The next flush begins behind it. */
  private int lastDrawn = Integer.MIN_VALUE;

  private final Codec<M> codec;
  private final Register<Map<Integer, Peer>> peers;
  private final StateTable<PacketKey, byte[]> packets;

  /** By peer, the last packet that may leave until it is known that later numbers are unused. */
  private final Map<Integer, Long> limits = new HashMap<>();

  /** The peers that may be owed a packet or an acknowledgement. Thousands of others may not be. */
  private final NavigableMap<Integer, Peer> active = new TreeMap<>();

  private record PacketKey(int peer, long number) {}

  private static final class Peer {
    long sealed;
    long acknowledged;
    long received;

    // These start afresh with each leader.
    @Nullable Encoder open;
    long sent;
    long waitingSince;
    long unansweredSince;
    int window = WINDOW_PACKETS;
    int resendTimes = 1;

    /** Of the next packet, if that has been read and has not had its turn. */
    long heldBytes;

    long drawnBytes;
    long drawnAt;
    boolean owedAck;
    long arrived;
    long proven;
    final Map<Long, Frame.Packet> early = new HashMap<>();

    /** For each packet of the window, a running total of the bytes that were sent up to it. */
    final long[] totals = new long[WINDOW_PACKETS + 1];

    /** A packet with a large message in it is as large, so the window is bounded in bytes too. */
    boolean maySend(long limit, long bytes) {
      return sent < Math.min(Math.min(sealed, limit), acknowledged + window)
          && totals[slot(sent)] - totals[slot(acknowledged)] < bytes;
    }

    /** Only while a packet is unacknowledged. */
    long oldestBytes() {
      return totals[slot(acknowledged + 1)] - totals[slot(acknowledged)];
    }

    void countSent(int bytes) {
      totals[slot(sent + 1)] = totals[slot(sent)] + bytes;
      sent++;
    }

    private int slot(long packet) {
      return (int) (packet % totals.length);
    }
  }

  /** A packet that is next in its sender's order. */
  public record Arrival(int from, Frame.Packet packet) {}

  public Links(Staging staging, int space, long epoch, Outputs post, Codec<M> codec) {
    this.staging = staging;
    this.epoch = epoch;
    this.post = post;
    this.codec = codec;
    peers =
        staging.register(
            space, Tables.Link.PEERS, new Codec<>(Links::write, Links::read), new TreeMap<>());
    packets =
        staging.table(
            space,
            Tables.Link.PACKETS,
            key -> new Encoder().number(key.peer).fixed(key.number).toBytes(),
            Codec.BYTES);
    active.putAll(peers.get());
  }

  /** Returns the number of the packet that carries the message. */
  public long send(int to, M message) {
    Peer peer = peer(to);
    if (peer.open == null) {
      peer.open = new Encoder(512);
      peers.set(peers.get());
    }
    codec.writer().accept(peer.open, message);
    long number = peer.sealed + 1;
    if (peer.open.size() >= PACKET_BYTES) {
      seal(to, peer);
    }
    return number;
  }

  /**
   * Keeps a new packet, also one that has overtaken another, as a relayed or retried message can.
   * The sender's window bounds how many are kept.
   */
  public void receive(int from, Frame.Packet packet) {
    Peer peer = peer(from);
    peer.arrived = Math.max(peer.arrived, peer.received);
    if (packet.number() <= peer.arrived || packet.number() > peer.arrived + WINDOW_PACKETS) {
      peer.owedAck = true;
      return;
    }
    peer.early.put(packet.number(), packet);
    for (Frame.Packet next; (next = peer.early.remove(peer.arrived + 1)) != null; peer.arrived++) {
      arrivals.add(new Arrival(from, next));
      arrivedBytes += next.messages().length;
    }
  }

  /**
   * If nothing else has arrived, the next packet from this partition to itself does. It need not
   * wait for a commit, because its sending cannot be lost without its taking.
   */
  public void loopBack(int self, long now) {
    Peer peer = peers.get().get(self);
    // A leader that has been replaced can hear that its successor has taken the packet.
    if (peer == null || hasArrivals() || peer.acknowledged > peer.received) {
      return;
    }
    acknowledged(self, peer.received, now);
    peer.arrived = Math.max(peer.arrived, peer.received);
    if (peer.arrived == peer.sealed) {
      seal(self, peer);
    }
    if (peer.arrived < peer.sealed) {
      receive(self, packet(self, peer.arrived + 1));
    }
  }

  public boolean hasArrivals() {
    return !arrivals.isEmpty();
  }

  /** The oldest packet. Each must be {@link #taken} in the order that it was handed over. */
  public Arrival nextArrival() {
    arrivedBytes -= arrivals.element().packet.messages().length;
    return arrivals.remove();
  }

  /** Of the packets that wait to be handed over. */
  public long arrivedBytes() {
    return arrivedBytes;
  }

  /** Any thread may read a packet's messages. */
  public void read(Arrival arrival, Consumer<M> receiver) {
    for (var in = new Decoder(arrival.packet.messages()); in.hasMore(); ) {
      receiver.accept(codec.reader().apply(in));
    }
  }

  /** What a packet's messages cause is in the open batch. */
  public void taken(Arrival arrival) {
    staging.hold(arrival.packet.messages().length);
    Peer peer = peer(arrival.from);
    peer.received++;
    peer.owedAck = true;
    peers.set(peers.get());
  }

  /** Hands over the oldest packet's messages, each with its sender. */
  public void take(ObjIntConsumer<M> receiver) {
    Arrival arrival = nextArrival();
    read(arrival, message -> receiver.accept(message, arrival.from));
    taken(arrival);
  }

  public void acknowledged(int by, long number, long now) {
    Peer peer = peer(by);
    if (number > peer.acknowledged && number <= limitFor(by)) {
      while (peer.acknowledged < number) {
        packets.putLazily(new PacketKey(by, ++peer.acknowledged), null);
      }
      peer.window = WINDOW_PACKETS;
      peer.resendTimes = 1;
      peer.heldBytes = 0;
      peer.drawnBytes = 0;
      peer.waitingSince = now;
      peer.unansweredSince = now;
      movedAt.put(by, now);
      peers.setLazily(peers.get());
    }
  }

  /** Whether a peer has lately taken packets, and so is not away. */
  public boolean isTaking(int peer, long now) {
    return Math.abs(now - movedAt.getOrDefault(peer, 0L)) < TAKING_MICROS;
  }

  /** Stores what is new, in place of a {@link #flush} while nothing may leave. */
  public void store() {
    active.forEach(this::seal);
  }

  /** Stores what is new, and posts what is due. Call it before each seal. */
  public void flush(long now) {
    flush(now, staging.packetBytes());
  }

  /**
   * The same, with about a number of bytes on their way to all peers together. Those that have a
   * backlog share them evenly, and each may always have one small packet. Large ones that exceed a
   * share take turns in as many bytes again.
   */
  public void flush(long now, long bytes) {
    store();
    long behind = active.values().stream().filter(peer -> peer.sealed > peer.acknowledged).count();
    long each = Math.clamp(bytes / Math.max(1, behind), 1, QuotaMeter.LIMIT);
    spareBytes = Math.max(1, bytes);
    for (Peer peer : active.values()) {
      spareBytes -= Math.abs(now - peer.drawnAt) > RESEND_MICROS ? 0 : peer.drawnBytes;
    }
    int turn = lastDrawn;
    active.tailMap(turn, false).forEach((number, peer) -> flush(number, peer, each, now));
    active.headMap(turn, true).forEach((number, peer) -> flush(number, peer, each, now));
    active.values().removeIf(peer -> peer.sealed <= peer.acknowledged);
  }

  private void flush(int to, Peer peer, long bytes, long now) {
    if (peer.owedAck) {
      post.send(to, new Frame.Ack(epoch, peer.received));
      peer.owedAck = false;
    }
    if (peer.sent <= peer.acknowledged) {
      peer.sent = peer.acknowledged;
      peer.waitingSince = now;
      peer.unansweredSince = now;
    } else if (Math.abs(now - peer.waitingSince) > peer.resendTimes * RESEND_MICROS
        && fits(peer.oldestBytes(), bytes)) {
      // A silent peer gets one packet at a time until it answers.
      int most = Math.clamp(peer.oldestBytes() / LARGE_BYTES, 1, MOST_RESEND_TIMES);
      peer.resendTimes = Math.min(2 * peer.resendTimes, most);
      peer.heldBytes = 0;
      peer.sent = peer.acknowledged;
      peer.window = 1;
      peer.waitingSince = now;
    }
    while (peer.maySend(limitFor(to), bytes) && fits(peer.heldBytes, bytes)) {
      Frame.Packet packet = packet(to, peer.sent + 1);
      int size = packet.messages().length;
      peer.heldBytes = size;
      if (!fits(size, bytes)) {
        return;
      }
      peer.heldBytes = 0;
      if (exceeds(size, bytes)) {
        spareBytes -= size;
        lastDrawn = to;
        peer.drawnBytes = size;
        peer.drawnAt = now;
      }
      peer.countSent(size);
      post.send(to, packet);
    }
  }

  private boolean fits(long packetBytes, long share) {
    return spareBytes > 0 || !exceeds(packetBytes, share);
  }

  private static boolean exceeds(long packetBytes, long share) {
    return packetBytes > Math.max(LARGE_BYTES, share);
  }

  private Frame.Packet packet(int to, long number) {
    return new Frame.Packet(
        epoch, number, Objects.requireNonNull(packets.get(new PacketKey(to, number))));
  }

  private long limitFor(int to) {
    return limits.isEmpty() ? Long.MAX_VALUE : limits.getOrDefault(to, Long.MAX_VALUE);
  }

  /** The first packets that a peer has not acknowledged and may have. */
  public List<Frame.Packet> unacknowledged(int to, Quota quota) {
    Peer peer = peers.get().getOrDefault(to, UNUSED);
    var found = new ArrayList<Frame.Packet>();
    for (long next = peer.acknowledged + 1;
        next <= Math.min(peer.sealed, limitFor(to)) && !quota.isSpent();
        next++) {
      found.add(packet(to, next));
      quota.spend(found.getLast().messages().length);
    }
    return found;
  }

  public void proven(int to, long number) {
    if (number > provenTo(to)) {
      peer(to).proven = number;
    }
  }

  /** The last packet that a parcel has shown this leader to be the same at a peer. */
  public long provenTo(int to) {
    return peers.get().getOrDefault(to, UNUSED).proven;
  }

  public long epoch() {
    return epoch;
  }

  /** Keeps later packets back, and takes no acknowledgement of them. */
  public void holdAfter(int to, long number) {
    limits.put(to, number);
  }

  public void release(int to) {
    limits.remove(to);
  }

  /**
   * Drops every packet for a peer, and holds new ones after a number that the peer has not reached.
   * Returns that number.
   */
  public long abandon(int to, long received, long now) {
    Peer peer = peer(to);
    seal(to, peer);
    release(to);
    acknowledged(to, peer.sealed, now);
    peer.sealed = Math.max(peer.sealed, received) + 1;
    peer.acknowledged = peer.sealed;
    peers.set(peers.get());
    abandonedIn = staging.openBatch();
    holdAfter(to, peer.sealed);
    return peer.sealed;
  }

  /** Whether the store has all that caused the packets which were {@linkplain #abandon dropped}. */
  public boolean isAbandonmentCommitted() {
    return abandonedIn <= staging.committedBatch();
  }

  /** Goes on after a packet, since what led up to it has come in another way, or never will. */
  public void passOver(int from, long number) {
    Peer peer = peer(from);
    peer.received = Math.max(peer.received, number);
    peer.owedAck = true;
    peers.set(peers.get());
    forgetArrivals(from);
  }

  /** Drops the packets that have not been handed over. Their sender will repeat them. */
  public void forgetArrivals(int from) {
    Peer peer = peers.get().get(from);
    if (peer != null) {
      arrivals.removeIf(arrival -> arrival.from == from);
      arrivedBytes = arrivals.stream().mapToLong(arrival -> arrival.packet.messages().length).sum();
      peer.early.clear();
      peer.arrived = peer.received;
    }
  }

  public long acknowledgedBy(int peer) {
    return peers.get().getOrDefault(peer, UNUSED).acknowledged;
  }

  /**
   * The first message that a peer has not acknowledged, if there is one. After the open batch, no
   * leader will send an earlier one.
   */
  public @Nullable M firstUnacknowledged(int to) {
    Peer peer = peer(to);
    seal(to, peer);
    peers.set(peers.get());
    return peer.sealed <= peer.acknowledged
        ? null
        : codec.reader().apply(new Decoder(packet(to, peer.acknowledged + 1).messages()));
  }

  private void seal(int to, Peer peer) {
    if (peer.open != null) {
      staging.hold(peer.open.size());
      packets.create(new PacketKey(to, ++peer.sealed), peer.open.toBytes());
      peer.open = null;
    }
  }

  /** The number of the last packet with anything in it for a peer. */
  public long lastPacketTo(int to) {
    Peer peer = peers.get().getOrDefault(to, UNUSED);
    return peer.sealed + (peer.open == null ? 0 : 1);
  }

  public long backlogTo(int to) {
    Peer peer = peer(to);
    return peer.sealed - peer.acknowledged;
  }

  public long receivedFrom(int from) {
    return peers.get().getOrDefault(from, UNUSED).received;
  }

  /** By peer, the last packet taken from it. */
  public Map<Integer, Long> received() {
    return counts(peer -> peer.received);
  }

  /** By peer, the last packet that is stored for it. */
  public Map<Integer, Long> sent() {
    return counts(peer -> peer.sealed);
  }

  private Map<Integer, Long> counts(ToLongFunction<Peer> figure) {
    var counts = new TreeMap<Integer, Long>();
    peers.get().forEach((number, peer) -> counts.put(number, figure.applyAsLong(peer)));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** The peers that have acknowledged nothing for some time, though packets are on their way. */
  public List<Integer> unansweredFor(long micros, long now) {
    return active.entrySet().stream()
        .filter(it -> it.getValue().sent > it.getValue().acknowledged)
        .filter(it -> Math.abs(now - it.getValue().unansweredSince) >= micros)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The peers that have yet to acknowledge a stored packet. */
  public List<Integer> owed() {
    return active.keySet().stream().filter(to -> acknowledgedBy(to) < lastPacketTo(to)).toList();
  }

  private Peer peer(int number) {
    Peer peer = peers.get().computeIfAbsent(number, _ -> new Peer());
    active.put(number, peer);
    return peer;
  }

  private static void write(Encoder out, Map<Integer, Peer> peers) {
    out.map(
        peers,
        Encoder::count,
        (o, peer) -> o.number(peer.sealed).number(peer.acknowledged).number(peer.received));
  }

  private static Map<Integer, Peer> read(Decoder in) {
    return in.map(
        Decoder::count,
        i -> {
          var peer = new Peer();
          peer.sealed = i.number();
          peer.acknowledged = i.number();
          peer.received = i.number();
          return peer;
        });
  }
}
