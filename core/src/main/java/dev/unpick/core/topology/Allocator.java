package dev.unpick.core.topology;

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

  private final Round round;
  private final Set<String> failedLately;
  private final Map<String, Member> nodes = new LinkedHashMap<>();
  private final Map<String, Integer> held = new HashMap<>();
  private final Map<String, Integer> incoming = new HashMap<>();

  /** Nodes to which a move has failed lately are chosen last. */
  Allocator(ClusterTopology topology, Round round, Set<String> failedLately) {
    this.round = round;
    this.failedLately = failedLately;
    topology.nodes().forEach(node -> nodes.put(node.name(), node));
    topology.groups().values().forEach(assignment -> count(assignment, 1));
  }

  void replace(Assignment before, Assignment after) {
    count(before, -1);
    count(after, 1);
  }

  /** The best node for one more replica beside those that stay. It may have no turn free yet. */
  Optional<String> choose(NodeReport.Lead lead, Assignment assignment, List<String> staying) {
    PlacementRule rule = assignment.rule();
    return nodes.values().stream()
        .filter(node -> accepts(node, rule))
        .map(Member::name)
        .filter(node -> !assignment.replicas().contains(node) && !staying.contains(node))
        .min(
            Comparator.comparing((String node) -> !lead.members().contains(node))
                .thenComparing(failedLately::contains)
                .thenComparingInt(node -> misfit(node, rule, staying))
                .thenComparingInt(node -> held.getOrDefault(node, 0)));
  }

  boolean hasTurnFree(String node) {
    return incoming.getOrDefault(node, 0) < MAX_INCOMING;
  }

  /** Whether it may be sent a replica that is in no danger where it is. */
  boolean isIdle(String node) {
    return incoming.getOrDefault(node, 0) == 0 && !failedLately.contains(node);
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

  private boolean accepts(Member node, PlacementRule rule) {
    NodeReport report = round.of(node.name());
    return report != null && !report.diskFull() && node.mayTake(rule);
  }

  private void count(Assignment assignment, int sign) {
    assignment.replicas().forEach(node -> held.merge(node, sign, Integer::sum));
    assignment.arriving().forEach(node -> incoming.merge(node, sign, Integer::sum));
  }
}
