package dev.unpick.core.topology;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Chooses nodes for replicas during one round, and counts what it has given to each. */
final class Allocator {
  /** How many replicas a node is sent at a time. */
  static final int MAX_INCOMING = 4;

  // Each outweighs any number of those below it.
  private static final int NOT_ALLOWED = 1000;
  private static final int AWAY_FROM_HOME = 100;
  private static final int SAME_ZONE = 10;
  private static final int SAME_HOST = 1;

  /** Nodes whose weights differ by less than this share of the mean are even. */
  private static final double TOLERANCE = 0.25;

  /** A gap of just the replica's weight would only change sides. */
  private static final double LEAST_GAP_IN_REPLICAS = 1.5;

  // Between these shares of free disk, a node neither sheds replicas nor is given any for balance.
  private static final double TIGHT = 0.15;
  private static final double ROOMY = 0.25;

  private final Round round;
  private final GroupWeights weights;
  private final double meanWeight;
  private final Set<String> failedLately;
  private final Map<String, Member> nodes = new LinkedHashMap<>();
  private final Map<String, Double> held = new HashMap<>();
  private final Map<String, Long> heldBytes = new HashMap<>();
  private final Map<String, Integer> preferred = new HashMap<>();
  private final Map<String, Integer> outgoing = new HashMap<>();
  private final Map<String, Integer> incoming = new HashMap<>();
  private final Map<String, Long> incomingBytes = new HashMap<>();

  /** Nodes to which a move has failed lately are chosen last. */
  Allocator(ClusterTopology topology, Round round, GroupWeights weights, Set<String> failedLately) {
    this.weights = weights;
    this.round = round;
    this.failedLately = failedLately;
    topology.nodes().forEach(node -> nodes.put(node.name(), node));
    topology.groups().forEach((group, assignment) -> count(group, assignment, 1));
    meanWeight =
        nodes.keySet().stream()
            .mapToDouble(this::weightOn)
            .filter(it -> it > 0)
            .average()
            .orElse(0);
  }

  void replace(int group, Assignment before, Assignment after) {
    count(group, before, -1);
    count(group, after, 1);
  }

  /** The best node for one more replica beside those that stay. It may have no turn free yet. */
  Optional<String> choose(NodeReport.Lead lead, Assignment assignment, List<String> staying) {
    PlacementRule rule = assignment.rule();
    return nodes.values().stream()
        .filter(
            node -> accepts(node, rule, lead.members().contains(node.name()) ? 0 : roomFor(lead)))
        .map(Member::name)
        .filter(node -> !assignment.replicas().contains(node) && !staying.contains(node))
        .min(
            Comparator.comparing((String node) -> !lead.members().contains(node))
                .thenComparing(failedLately::contains)
                .thenComparingInt(node -> misfit(node, rule, staying))
                .thenComparing(node -> !hasRoomFor(lead.group(), node))
                .thenComparingDouble(this::weightOn));
  }

  boolean hasTurnFree(String node) {
    return incoming.getOrDefault(node, 0) < MAX_INCOMING;
  }

  /** Whether it may be sent a replica that is in no danger where it is. */
  boolean isIdle(String node) {
    return incoming.getOrDefault(node, 0) == 0 && !failedLately.contains(node);
  }

  /** Those that carry clearly more than some other, heaviest first. */
  List<String> overloaded() {
    List<String> takers =
        nodes.values().stream()
            .filter(node -> accepts(node, PlacementRule.anywhere(1), 0))
            .map(Member::name)
            .toList();
    return nodes.keySet().stream()
        .filter(
            node ->
                takers.stream().anyMatch(other -> weightOn(node) - weightOn(other) > tolerance()))
        .sorted(Comparator.comparingDouble(this::weightOn).reversed())
        .toList();
  }

  /**
   * By how much a move lowers the sum of the squares of the nodes' weights, or 0 if too little. So
   * moves come to an end.
   */
  double gain(int group, String from, String to) {
    double weight = weights.of(group);
    double gap = weightOn(from) - weightOn(to);
    return gap > Math.max(tolerance(), LEAST_GAP_IN_REPLICAS * weight)
        ? 2 * weight * (gap - weight)
        : 0;
  }

  /** Those that are short of disk, and have no room coming. One whose data could double is not. */
  List<String> shortOfDisk() {
    return nodes.keySet().stream()
        .filter(
            node -> {
              NodeReport report = round.of(node);
              return report != null
                  && !report.disk().reclaiming()
                  && outgoing.getOrDefault(node, 0) == 0
                  && !hasFree(report.disk(), 0, TIGHT, heldBytes.getOrDefault(node, 0L));
            })
        .toList();
  }

  boolean hasRoomFor(int group, String node) {
    long bytes = weights.bytesOf(group);
    return hasFree(
        requireNonNull(round.of(node)).disk(),
        bytes,
        ROOMY,
        2 * (heldBytes.getOrDefault(node, 0L) + bytes));
  }

  /** Of how many groups it is the preferred leader. */
  int preferredBy(String node) {
    return preferred.getOrDefault(node, 0);
  }

  /** How badly a node suits a group, beside its other replicas. Zero is best. */
  int misfit(String name, PlacementRule rule, List<String> others) {
    Member node = nodes.get(name);
    if (node == null || rule.home().contains(name)) {
      return 0;
    }
    int misfit =
        (rule.allows(name) ? 0 : NOT_ALLOWED) + (rule.home().isEmpty() ? 0 : AWAY_FROM_HOME);
    for (String each : others) {
      Member other = nodes.get(each);
      if (other != null) {
        misfit += other.zone().equals(node.zone()) ? SAME_ZONE : 0;
        misfit += other.host().equals(node.host()) ? SAME_HOST : 0;
      }
    }
    return misfit;
  }

  private static boolean hasFree(NodeReport.Disk disk, long added, double share, long enough) {
    return disk.freeBytes() - added >= Math.min((long) (share * disk.totalBytes()), enough);
  }

  private double weightOn(String node) {
    return held.getOrDefault(node, 0.0);
  }

  private double tolerance() {
    return TOLERANCE * meanWeight;
  }

  /** A store needs its size again, for the files that it rewrites. */
  private static long roomFor(NodeReport.Lead lead) {
    return lead.copyBytes() + lead.storeBytes();
  }

  /**
   * The copies on their way to the node count too. A copy has to leave it twice its reserve, or
   * healing would stop the writes of the groups that it has.
   */
  private boolean accepts(Member node, PlacementRule rule, long bytes) {
    NodeReport report = round.of(node.name());
    if (report == null || report.disk().full() || !node.mayTake(rule)) {
      return false;
    }
    long left = report.disk().freeBytes() - incomingBytes.getOrDefault(node.name(), 0L) - bytes;
    return bytes == 0 || left >= 2 * report.disk().reserveBytes();
  }

  private void count(int group, Assignment assignment, int sign) {
    for (String node : assignment.replicas()) {
      held.merge(node, sign * weights.of(group), Double::sum);
      heldBytes.merge(node, sign * weights.bytesOf(group), Long::sum);
    }
    preferred.merge(assignment.replicas().getFirst(), sign, Integer::sum);
    assignment.leaving().forEach(node -> outgoing.merge(node, sign, Integer::sum));
    for (String node : assignment.arriving()) {
      incoming.merge(node, sign, Integer::sum);
      incomingBytes.merge(node, sign * weights.copyBytesOf(group), Long::sum);
    }
  }
}
