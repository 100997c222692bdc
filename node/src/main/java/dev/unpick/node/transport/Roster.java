package dev.unpick.node.transport;

import dev.unpick.core.GossipPeers;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Finds out, once for all of a node's leaders, where each partition is led and which version of the
 * revocation log it has. That takes one question to each node, and only while a leader here goes
 * without the coordinator. Thread-safe.
 */
public final class Roster {
  static final long URGENT_ROUND_NANOS = 40_000_000;
  private static final long ROUND_NANOS = 200_000_000;
  private static final int NODES_PER_ROUND = 8;
  private static final long NOT_LED = -1;

  /** A node's word on one of its replicas: its version if it leads, or else who does, if known. */
  private record Line(long version, String leader) {
    static final Line UNKNOWN = new Line(NOT_LED, "");
  }

  private static final Codec<Map<Integer, Line>> CODEC =
      new Codec<>(
          (out, lines) ->
              out.map(lines, Encoder::count, (o, line) -> o.signed(line.version).text(line.leader)),
          in -> in.map(Decoder::count, i -> new Line(i.signed(), i.text())));

  private final String self;
  private final Leaders leaders;
  private final Function<String, CompletableFuture<byte[]>> ask;
  private final LongSupplier nanos;
  private final Map<Integer, Long> ownVersions = new ConcurrentHashMap<>();
  private final Set<String> asking = ConcurrentHashMap.newKeySet();

  /** By node and version, one partition that has it. Mostly there is only one version. */
  private final Map<String, TreeMap<Long, Integer>> holders = new HashMap<>();

  /** By partition, the last round in which its leader answered. */
  private final Map<Integer, Long> heardIn = new HashMap<>();

  private long rounds;
  private long allHeardIn;
  private long roundNanos;
  private long urgentRoundNanos;

  /** The function gets another node's {@link #answer}. */
  Roster(
      String self,
      Leaders leaders,
      Function<String, CompletableFuture<byte[]>> ask,
      LongSupplier nanos) {
    this.self = self;
    this.leaders = leaders;
    this.ask = ask;
    this.nanos = nanos;
    roundNanos = nanos.getAsLong() - ROUND_NANOS;
    urgentRoundNanos = roundNanos;
  }

  /** For a group's new leader on this node, until it calls {@link #leave}. */
  public synchronized GossipPeers join(int group) {
    return new Member(group, rounds);
  }

  public void leave(int group) {
    ownVersions.remove(group);
  }

  byte[] answer() {
    return CODEC.encode(ownLines());
  }

  private Map<Integer, Line> ownLines() {
    var lines = new TreeMap<Integer, Line>();
    for (int group = 1; leaders.exists(group); group++) {
      if (leaders.local(group) != null) {
        lines.put(group, new Line(ownVersions.getOrDefault(group, NOT_LED), leaders.hint(group)));
      }
    }
    return lines;
  }

  /** Returns its number, or 0 if it is too soon for another. */
  private synchronized long beginRound(boolean urgent) {
    long now = nanos.getAsLong();
    if (urgent ? now - urgentRoundNanos < URGENT_ROUND_NANOS : now - roundNanos < ROUND_NANOS) {
      return 0;
    }
    roundNanos = now;
    urgentRoundNanos = urgent ? now : urgentRoundNanos;
    return ++rounds;
  }

  private void call(long round, boolean everybody) {
    Map<String, List<Integer>> expected = expectedLeaders();
    take(self, round, expected.getOrDefault(self, List.of()), ownLines());
    expected.remove(self);
    var nodes = new ArrayList<>(expected.entrySet());
    Collections.rotate(nodes, (int) round * NODES_PER_ROUND);
    for (var each : everybody ? nodes : nodes.stream().limit(NODES_PER_ROUND).toList()) {
      String node = each.getKey();
      if (asking.add(node)) {
        var _ =
            ask.apply(node)
                .thenApply(CODEC::decode)
                .exceptionally(_ -> Map.of())
                .thenAccept(lines -> take(node, round, each.getValue(), lines))
                .whenComplete((_, _) -> asking.remove(node));
      }
    }
  }

  private Map<String, List<Integer>> expectedLeaders() {
    var byNode = new TreeMap<String, List<Integer>>();
    for (int group = 1; leaders.exists(group); group++) {
      byNode.computeIfAbsent(leaders.target(group), _ -> new ArrayList<>()).add(group);
    }
    return byNode;
  }

  private synchronized void take(
      String node, long round, List<Integer> expected, Map<Integer, Line> lines) {
    for (int group : expected) {
      Line line = lines.getOrDefault(group, Line.UNKNOWN);
      if (line.version == NOT_LED) {
        leaders.miss(group, node, line.leader);
      }
    }
    var led = new ArrayList<>(lines.entrySet());
    led.removeIf(each -> each.getValue().version == NOT_LED || !leaders.exists(each.getKey()));
    // Otherwise one that is stuck would be the only one to be asked, for good.
    Collections.rotate(led, (int) round);
    var byVersion = new TreeMap<Long, Integer>();
    for (var each : led) {
      leaders.confirm(each.getKey(), node);
      heardIn.merge(each.getKey(), round, Math::max);
      byVersion.put(each.getValue().version, each.getKey());
    }
    holders.put(node, byVersion);
    allHeardIn =
        leaders.exists(heardIn.size() + 1)
            ? 0
            : heardIn.values().stream().min(Long::compare).orElse(0L);
  }

  private final class Member implements GossipPeers {
    private final int group;
    private final long roundsBefore;

    Member(int group, long roundsBefore) {
      this.group = group;
      this.roundsBefore = roundsBefore;
    }

    @Override
    public List<Integer> mayKnowMoreThan(long version) {
      synchronized (Roster.this) {
        return holders.values().stream()
            .flatMap(byVersion -> byVersion.tailMap(version, false).values().stream())
            .toList();
      }
    }

    @Override
    public boolean hasHeardAll() {
      synchronized (Roster.this) {
        return allHeardIn > roundsBefore;
      }
    }

    @Override
    public void refresh(boolean urgent) {
      long round = beginRound(urgent);
      if (round > 0) {
        call(round, urgent);
      }
    }

    @Override
    public void advertise(long version) {
      ownVersions.put(group, version);
    }
  }
}
