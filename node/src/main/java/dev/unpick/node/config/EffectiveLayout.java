package dev.unpick.node.config;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Lays the topology over a node's cluster file. The file gives the addresses of the nodes that it
 * lists, the places of groups that have yet to run, and any hand-written placement that is new. So
 * an edit works while the coordinator is away.
 */
public final class EffectiveLayout {
  private EffectiveLayout() {}

  public static Declaration declaredBy(Cluster file) {
    return new Declaration(
        file.nodes().stream().map(NodeSpec::asMember).toList(),
        file.groups().stream().map(GroupSpec::assignment).toList());
  }

  /** The cluster as this node is to see it. */
  public static Cluster of(Cluster file, ClusterTopology stored, NodeSpec self) {
    // A joined node's file is as old as its joining.
    boolean followsFile = !self.joined() || stored.nodes().isEmpty();
    ClusterTopology topology = followsFile ? declaredBy(file).applyTo(stored) : stored;
    var specs = new LinkedHashMap<String, NodeSpec>();
    topology.nodes().forEach(member -> specs.put(member.name(), NodeSpec.of(member)));
    for (NodeSpec node : file.nodes()) {
      specs.merge(
          node.name(), node, (known, listed) -> followsFile || listed.joined() ? listed : known);
    }
    List<String> present =
        topology.nodes().stream()
            .filter(member -> isPresent(member, topology))
            .map(Member::name)
            .toList();
    var groups = new ArrayList<GroupSpec>();
    for (GroupSpec group : file.groups()) {
      Assignment known = topology.groups().get(group.number());
      Assignment place = known != null ? known : firstPlace(group, present);
      groups.add(
          new GroupSpec(
              group.number(),
              group.name(),
              place.replicas().stream().map(name -> requireNonNull(specs.get(name))).toList(),
              place.rule(),
              place.move()));
    }
    specs.keySet().removeIf(name -> !present.contains(name) && !name.equals(self.name()));
    return file.withLayout(List.copyOf(specs.values()), List.copyOf(groups));
  }

  private static boolean isPresent(Member member, ClusterTopology topology) {
    return member.state() != Member.State.REMOVED
        && (member.origin() != Member.Origin.DROPPED
            || topology.groups().values().stream().anyMatch(it -> it.involves(member.name())));
  }

  /** Every node picks the same stand-ins for removed nodes, as a new group needs. */
  private static Assignment firstPlace(GroupSpec group, List<String> present) {
    var spare = new ArrayList<>(Assignment.except(present, group.nodeNames()));
    spare.removeIf(node -> !group.rule().allows(node));
    Collections.rotate(spare, group.number());
    var nodes = new ArrayList<>(group.nodeNames());
    nodes.replaceAll(node -> present.contains(node) || spare.isEmpty() ? node : spare.removeLast());
    return group.assignment().settledOn(nodes);
  }
}
