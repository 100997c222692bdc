package dev.unpick.core.topology;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Safeguards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Turns the nodes' reports into the next topology, and into orders for groups' leaders. It has no
 * threads, sockets or clocks, and keeps only timers, whose loss costs nothing but time.
 *
 * <p>It changes members only through a group's own leader, one replica at a time, and only while a
 * majority is healthy before and after. So it can never resume a group from a minority.
 */
public final class ReplicaPlanner {
  /** How long a move may go without a copy under way, before it is taken back. */
  static final long PATIENCE_MILLIS = 30_000;

  /** What an order counts for, so that one which keeps failing uses that patience up. */
  private static final long ORDER_MILLIS = 2_000;

  private static final long MAX_CALM_MILLIS = 60_000;
  private static final long MAX_LOAD_MEMORY_MILLIS = 300_000;

  /**
   * What one round decided.
   *
   * @param topology with the version that it was given. If it differs, it has to be stored before
   *     any node is told of it
   * @param changes these follow from the topology that was given, whether or not the new one is
   *     stored
   */
  public record Plan(ClusterTopology topology, List<MemberChange> changes, Outlook outlook) {}

  private final long graceMillis;
  private final FailureDetector failures;
  private final GroupWeights weights;

  /** By group, how long it has been elsewhere than it should be, with no change under way. */
  private final Map<Integer, Long> idleMillis = new HashMap<>();

  private final Map<String, Long> failedAtMillis = new HashMap<>();
  private Outlook.Restarts restarts;
  private Set<String> emptied;
  private long nowMillis;
  private long troubledAtMillis;

  /** It goes on from the timers of the planner before it. */
  public ReplicaPlanner(long graceMillis, Outlook last) {
    this.graceMillis = graceMillis;
    failures = new FailureDetector(graceMillis, last.silentMillis());
    restarts = last.restarts();
    emptied = last.emptied();
    weights = new GroupWeights(Math.min(graceMillis, MAX_LOAD_MEMORY_MILLIS));
  }

  /** Takes the reports of the nodes that answered, by name, and the time since the last call. */
  public Plan plan(ClusterTopology given, Map<String, NodeReport> reports, long elapsedMillis) {
    nowMillis += elapsedMillis;
    var round = new Round(reports);
    ClusterTopology topology =
        withSafeguards(
            round
                .prevailingFile()
                .map(file -> takeUp(file, given, round))
                .orElseGet(() -> withRunningGroups(given, round)),
            round);
    failures.observe(topology, round, elapsedMillis);
    restarts = new RestartPlanner(topology, round, failures).plan(restarts);
    topology = RestartPlanner.decideProposal(topology, restarts);
    emptied = emptied(topology, round);
    weights.observe(topology.groups().keySet(), round, elapsedMillis);
    failedAtMillis.values().removeIf(then -> nowMillis - then > graceMillis + PATIENCE_MILLIS);
    if (isTroubled(topology, round) || restarts.now() != null) {
      troubledAtMillis = nowMillis;
    }
    if (failures.isPaused() || !topology.equals(given)) {
      return new Plan(topology, List.of(), failures.outlook(Map.of(), restarts, emptied));
    }
    var changes = new ArrayList<MemberChange>();
    var groups = new TreeMap<>(topology.groups());
    groups.replaceAll(
        (group, assignment) -> follow(group, assignment, given, round, elapsedMillis, changes));
    ClusterTopology followed = topology.withGroups(groups);
    var chooser =
        new MoveChooser(
            followed,
            round,
            failures,
            new Allocator(followed, round, weights, failedAtMillis.keySet()));
    boolean calm =
        !round.isRepairing()
            && nowMillis - troubledAtMillis >= Math.min(graceMillis, MAX_CALM_MILLIS);
    ClusterTopology next = chooser.choose(calm);
    changes.removeIf(
        it -> !Objects.equals(next.groups().get(it.group()), given.groups().get(it.group())));
    idleMillis
        .keySet()
        .removeIf(group -> !Objects.equals(next.groups().get(group), given.groups().get(group)));
    return new Plan(
        withoutEmptied(next, round),
        changes,
        failures.outlook(chooser.blocked(), restarts, emptied));
  }

  static boolean isAt(NodeReport.Lead lead, List<String> nodes) {
    return !lead.changing()
        && lead.members().size() == nodes.size()
        && lead.members().containsAll(nodes);
  }

  /**
   * A group enters the topology where it is, so that a node which is added to the file moves none.
   */
  private static ClusterTopology takeUp(Declaration file, ClusterTopology given, Round round) {
    ClusterTopology topology = file.applyTo(given);
    var groups = new TreeMap<>(topology.groups());
    for (int group = 0; group < file.groups().size(); group++) {
      Assignment listed = file.groups().get(group);
      NodeReport.Lead lead = round.lead(group);
      if (lead != null) {
        boolean isElsewhere =
            listed.rule().home().isEmpty()
                && lead.members().size() == listed.replicas().size()
                && !lead.members().containsAll(listed.replicas());
        groups.putIfAbsent(group, isElsewhere ? listed.settledOn(lead.members()) : listed);
      }
    }
    // Copies of one file may differ in their proxies, which is no change.
    return (given.fileHash() == topology.fileHash() ? given : topology).withGroups(groups);
  }

  /** No file prevails once only joined nodes are left, but a deployment still adds groups. */
  private static ClusterTopology withRunningGroups(ClusterTopology given, Round round) {
    var groups = new TreeMap<>(given.groups());
    for (Declaration file : round.files()) {
      for (int group = 0; group < file.groups().size(); group++) {
        NodeReport.Lead lead = round.lead(group);
        if (lead != null && lead.members().stream().allMatch(it -> given.node(it).isPresent())) {
          groups.putIfAbsent(group, file.groups().get(group).settledOn(lead.members()));
        }
      }
    }
    return given.withGroups(groups);
  }

  /** They are relaxed only when every node has answered. */
  private static ClusterTopology withSafeguards(ClusterTopology topology, Round round) {
    Safeguards strictest = null;
    for (Member node : topology.nodes()) {
      NodeReport report = round.of(node.name());
      Safeguards own = report == null ? topology.safeguards() : report.safeguards();
      if (own != null && node.state() != Member.State.REMOVED) {
        strictest = own.stricterOf(strictest);
      }
    }
    return topology.withSafeguards(strictest);
  }

  private boolean isTroubled(ClusterTopology topology, Round round) {
    return !round.allFilesAre(topology.fileHash())
        || round.holders(topology).stream()
            .anyMatch(node -> round.isSilent(node) && !failures.isDead(node));
  }

  /**
   * Takes a group one step nearer to its nodes. Without a move of the planner's own, as after a
   * resume or an edit to the file, an operator has the grace time to do that first.
   */
  private Assignment follow(
      int group,
      Assignment wanted,
      ClusterTopology topology,
      Round round,
      long elapsedMillis,
      List<MemberChange> changes) {
    NodeReport.Lead lead = round.lead(group);
    if (lead == null || lead.changing() || !round.hasMajority(group, lead.members())) {
      return wanted;
    }
    Assignment.Move move = wanted.move();
    List<String> awaited = Assignment.except(wanted.arriving(), lead.members());
    if (isAt(lead, wanted.replicas())
        || (move != null
            && awaited.isEmpty()
            && lead.members().size() <= wanted.replicas().size())) {
      idleMillis.remove(group);
      return wanted.settledOn(wanted.replicas());
    }
    long idle = idleMillis.merge(group, elapsedMillis, Long::sum);
    if (move != null
        && !awaited.isEmpty()
        && (idle >= PATIENCE_MILLIS || awaited.stream().anyMatch(failures::isDead))) {
      awaited.forEach(node -> failedAtMillis.put(node, nowMillis));
      return wanted.settledOn(move.from());
    }
    boolean holdsUpADrain =
        Assignment.except(lead.members(), wanted.replicas()).stream()
            .flatMap(node -> topology.node(node).stream())
            .anyMatch(node -> node.state() != Member.State.ACTIVE);
    if (move != null || holdsUpADrain || idle >= graceMillis) {
      nextMembers(lead, wanted.replicas(), round)
          .ifPresent(
              next -> {
                changes.add(
                    new MemberChange(group, round.leaderOrThrow(group), lead.members(), next));
                idleMillis.merge(group, ORDER_MILLIS, Long::sum);
              });
    }
    return wanted;
  }

  private static Optional<List<String>> nextMembers(
      NodeReport.Lead lead, List<String> wanted, Round round) {
    int group = lead.group();
    var next = new ArrayList<>(lead.members());
    Optional<String> newcomer =
        Assignment.except(wanted, next).stream()
            .filter(node -> round.canFill(group, node))
            .findFirst();
    newcomer.ifPresent(next::add);
    if (next.size() > wanted.size()) {
      next.remove(
          Collections.min(
              Assignment.except(next, wanted),
              Comparator.comparing(node -> round.isHealthy(group, node))));
    }
    long healthy =
        next.stream()
            .filter(node -> round.isHealthy(group, node) || !lead.members().contains(node))
            .count();
    return next.equals(lead.members()) || healthy <= next.size() / 2
        ? Optional.empty()
        : Optional.of(next);
  }

  /** Only a leader can say that a node is no member, so none is added until every group has one. */
  private Set<String> emptied(ClusterTopology topology, Round round) {
    boolean allLed = topology.groups().keySet().stream().allMatch(it -> round.lead(it) != null);
    Set<String> holders = round.holders(topology);
    return topology.nodes().stream()
        .filter(it -> it.state() != Member.State.ACTIVE || it.origin() == Member.Origin.DROPPED)
        .map(Member::name)
        .filter(node -> (allLed || emptied.contains(node)) && !holders.contains(node))
        .filter(node -> topology.groups().values().stream().noneMatch(it -> it.involves(node)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private ClusterTopology withoutEmptied(ClusterTopology topology, Round round) {
    Set<String> empty = emptied(topology, round);
    var nodes = new ArrayList<Member>();
    for (Member node : topology.nodes()) {
      boolean goes =
          (node.state() == Member.State.REMOVING || node.origin() == Member.Origin.DROPPED)
              && empty.contains(node.name());
      if (!goes) {
        nodes.add(node);
      } else if (node.origin() == Member.Origin.FILE) {
        nodes.add(node.in(Member.State.REMOVED));
      }
    }
    return topology.withNodes(nodes);
  }
}
