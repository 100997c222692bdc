package dev.unpick.core.topology;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
      ClusterTopology topology, Round round, FailureDetector failures, Allocator allocator) {
    this.topology = topology;
    this.round = round;
    this.failures = failures;
    this.allocator = allocator;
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
      allocator
          .shortOfDisk()
          .forEach(node -> relieve(node, (lead, _) -> (double) lead.storeBytes()));
      allocator
          .overloaded()
          .forEach(node -> relieve(node, (lead, to) -> allocator.gain(lead.group(), node, to)));
      numbers.forEach(this::spreadLeadership);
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
    NodeReport.Lead lead = leadIfSteady(group);
    if (lead == null) {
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

  /** Null unless the group is where it should be, and all its replicas are healthy. */
  private NodeReport.@Nullable Lead leadIfSteady(int group) {
    Assignment now = requireNonNull(groups.get(group));
    NodeReport.Lead lead = round.lead(group);
    return lead != null
            && now.move() == null
            && ReplicaPlanner.isAt(lead, now.replicas())
            && areHealthy(group, now.replicas())
        ? lead
        : null;
  }

  /** Moves the one replica off a node that gains most, if any gains at all. */
  private void relieve(String from, ToDoubleBiFunction<NodeReport.Lead, String> gain) {
    record Option(int group, List<String> nodes, double gain) {}
    var options = new ArrayList<Option>();
    groups.forEach(
        (group, now) -> {
          PlacementRule rule = now.rule();
          NodeReport.Lead lead =
              now.replicas().contains(from) && rule.home().isEmpty() ? leadIfSteady(group) : null;
          if (lead != null) {
            List<String> staying = Assignment.except(now.replicas(), List.of(from));
            allocator
                .choose(lead, now, staying)
                .filter(to -> allocator.isIdle(to) && allocator.hasRoomFor(group, to))
                .filter(
                    to ->
                        allocator.misfit(to, rule, staying)
                            <= allocator.misfit(from, rule, staying))
                .ifPresent(
                    to ->
                        options.add(
                            new Option(group, plus(staying, to), gain.applyAsDouble(lead, to))));
          }
        });
    options.stream()
        .filter(it -> it.gain > 0)
        .max(Comparator.comparingDouble(Option::gain))
        .ifPresent(it -> begin(it.group, it.nodes, Assignment.Reason.BALANCE));
  }

  private void spreadLeadership(int group) {
    Assignment now = requireNonNull(groups.get(group));
    String least = Collections.min(now.replicas(), Comparator.comparingInt(allocator::preferredBy));
    if (now.rule().home().isEmpty()
        && allocator.preferredBy(now.replicas().getFirst()) > allocator.preferredBy(least) + 1
        && leadIfSteady(group) != null) {
      assign(group, now.settledOn(startingWith(least, now.replicas())));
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
    assign(group, before.movingTo(withPreferredFirst(group, before, nodes), reason));
  }

  private void assign(int group, Assignment next) {
    allocator.replace(group, requireNonNull(groups.put(group, next)), next);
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
    return startingWith(preferred, nodes);
  }

  private static List<String> startingWith(String first, List<String> nodes) {
    return nodes.stream().sorted(Comparator.comparing(node -> !node.equals(first))).toList();
  }

  private boolean areHealthy(int group, List<String> nodes) {
    return nodes.stream().allMatch(node -> round.isHealthy(group, node));
  }

  private static List<String> plus(List<String> nodes, String node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }
}
