package dev.unpick.core.topology;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides, for one round, which groups get other nodes. The most urgent get the free turns. */
final class MoveChooser {
  private final ClusterTopology topology;
  private final Round round;
  private final FailureDetector failures;
  private final Allocator allocator;
  private final Map<Integer, Assignment> groups;
  private final Set<String> leaving = new HashSet<>();
  private final Map<Integer, Outlook.Obstacle> blocked = new TreeMap<>();

  MoveChooser(
      ClusterTopology topology, Round round, FailureDetector failures, Set<String> failedLately) {
    this.topology = topology;
    this.round = round;
    this.failures = failures;
    allocator = new Allocator(topology, round, failedLately);
    groups = new TreeMap<>(topology.groups());
    boolean filesAgree = round.allFilesAre(topology.fileHash());
    for (Member node : topology.nodes()) {
      if (node.state() != Member.State.ACTIVE
          || (filesAgree && node.origin() == Member.Origin.DROPPED)) {
        leaving.add(node.name());
      }
    }
  }

  /** Replicas that are in no danger move only in a cluster that has been calm for a while. */
  ClusterTopology choose(boolean calm) {
    Set<Integer> numbers = topology.groups().keySet();
    numbers.forEach(group -> evacuate(group, failures::isDead, Assignment.Reason.HEAL));
    numbers.forEach(group -> evacuate(group, leaving::contains, Assignment.Reason.DRAIN));
    if (calm) {
      numbers.forEach(this::improve);
    }
    return topology.withGroups(groups);
  }

  Map<Integer, Outlook.Obstacle> blocked() {
    return blocked;
  }

  private void evacuate(int group, Predicate<String> unwanted, Assignment.Reason reason) {
    Assignment now = requireNonNull(groups.get(group));
    String from =
        now.replicas().stream()
            .filter(unwanted)
            .min(Comparator.comparing(node -> round.isHealthy(group, node)))
            .orElse(null);
    if (from == null) {
      return;
    }
    NodeReport.Lead lead = round.lead(group);
    List<String> staying = Assignment.except(now.replicas(), List.of(from));
    if (lead == null || !round.hasMajority(group, lead.members())) {
      blocked.putIfAbsent(group, Outlook.Obstacle.NO_MAJORITY);
    } else if (now.move() != null || lead.changing()) {
      return;
    } else if (round.isHealthy(group, from) && !areHealthy(group, lead.members())) {
      blocked.putIfAbsent(group, Outlook.Obstacle.OTHER_REPLICA_DOWN);
    } else {
      Optional<String> target = allocator.choose(lead, now, staying);
      if (target.isEmpty()) {
        blocked.putIfAbsent(group, Outlook.Obstacle.NO_TARGET);
      }
      target
          .filter(allocator::hasTurnFree)
          .ifPresent(to -> begin(group, plus(staying, to), reason));
    }
  }

  private void improve(int group) {
    Assignment now = requireNonNull(groups.get(group));
    NodeReport.Lead lead = round.lead(group);
    if (lead == null
        || now.move() != null
        || !ReplicaPlanner.isAt(lead, now.replicas())
        || !areHealthy(group, now.replicas())) {
      return;
    }
    if (now.replicas().size() != now.rule().replicas()) {
      resize(lead, now);
      return;
    }
    for (String from : now.replicas().reversed()) {
      List<String> staying = Assignment.except(now.replicas(), List.of(from));
      int misfit = allocator.misfit(from, now.rule(), staying);
      Optional<String> better =
          misfit == 0
              ? Optional.empty()
              : allocator
                  .choose(lead, now, staying)
                  .filter(
                      to ->
                          allocator.isIdle(to)
                              && allocator.misfit(to, now.rule(), staying) < misfit);
      if (better.isPresent()) {
        begin(group, plus(staying, better.get()), Assignment.Reason.PLACEMENT);
        return;
      }
    }
  }

  private void resize(NodeReport.Lead lead, Assignment now) {
    int wanted = now.rule().replicas();
    List<String> nodes = now.replicas().stream().limit(wanted).toList();
    while (nodes.size() < wanted) {
      Optional<String> next = allocator.choose(lead, now, nodes).filter(allocator::isIdle);
      if (next.isEmpty()) {
        return;
      }
      nodes = plus(nodes, next.get());
    }
    begin(lead.group(), nodes, Assignment.Reason.PLACEMENT);
  }

  private void begin(int group, List<String> nodes, Assignment.Reason reason) {
    Assignment before = requireNonNull(groups.get(group));
    Assignment after = before.movingTo(withPreferredFirst(group, before, nodes), reason);
    allocator.replace(before, after);
    groups.put(group, after);
  }

  /** If its preferred leader goes, whoever leads now may stay, which saves a handover. */
  private List<String> withPreferredFirst(int group, Assignment before, List<String> nodes) {
    String preferred =
        Stream.concat(
                before.rule().home().stream().limit(1),
                Stream.of(before.replicas().getFirst(), round.leaderOrThrow(group)))
            .filter(nodes::contains)
            .findFirst()
            .orElse(nodes.getFirst());
    return nodes.stream().sorted(Comparator.comparing(node -> !node.equals(preferred))).toList();
  }

  private boolean areHealthy(int group, List<String> nodes) {
    return nodes.stream().allMatch(node -> round.isHealthy(group, node));
  }

  private static List<String> plus(List<String> nodes, String node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }
}
