package dev.unpick.node.topology;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Upgrade;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * What operators' orders make of a topology. Each throws a {@link RefusedException} if it cannot be
 * carried out.
 */
public final class NodeOrders {
  private NodeOrders() {}

  /** A dead node cannot take a live one's replicas. Removing several dead ones must be possible. */
  public static ClusterTopology setState(
      ClusterTopology topology, String name, Member.State state, Predicate<String> isDead) {
    Member node =
        topology
            .node(name)
            .orElseThrow(
                () ->
                    new RefusedException(
                        Problem.NOT_FOUND,
                        "The cluster has no node of that name. See `unpick node list`"));
    if (state == Member.State.ACTIVE) {
      return topology.withNode(node.in(state));
    }
    if (node.state() == Member.State.REMOVED) {
      return topology;
    }
    ClusterTopology next = topology.withNode(node.in(state));
    for (Assignment group : next.groups().values()) {
      long left =
          next.nodes().stream()
              .filter(
                  other ->
                      (other.mayTake(group.rule())
                              && (isDead.test(name) || !isDead.test(other.name())))
                          || (other.state() == Member.State.ACTIVE
                              && group.replicas().contains(other.name())))
              .count();
      if (group.replicas().contains(name) && left < group.replicas().size()) {
        throw new RefusedException(
            Problem.CONFLICT,
            "Without %s, a group of %d replicas would have only %d nodes that may hold it. Add a node first, or widen its service's `nodes`"
                .formatted(name, group.replicas().size(), left));
      }
    }
    ClusterTopology.Proposal last = next.proposal();
    return state == Member.State.REMOVING && last != null && last.refusals().containsKey(name)
        ? next.withProposal(null)
        : next;
  }

  /** Its checks hold only for the build and the jars that they have seen. */
  public static void requireNoUpgrade(ClusterTopology topology) {
    Upgrade upgrade = topology.upgrade();
    if (upgrade != null && upgrade.isOpen()) {
      throw new RefusedException(
          Problem.CONFLICT,
          "The upgrade to %s is under way. Wait for it, or run `unpick upgrade --cancel`"
              .formatted(upgrade.build()));
    }
  }

  /**
   * Checks that a node could join. It becomes a member only once it runs and reaches a peer, so one
   * that cannot start leaves no trace.
   */
  public static ClusterTopology invite(ClusterTopology topology, Member node) {
    ClusterTopology joined = join(topology, node);
    return topology.node(node.name()).isPresent() ? joined : topology.forgetting(node.name());
  }

  /** A node that is there already, at the same address, may join again. */
  public static ClusterTopology join(ClusterTopology topology, Member node) {
    for (Member other : topology.nodes()) {
      boolean sameName = other.name().equals(node.name());
      boolean sameAddress =
          other.host().equals(node.host())
              && !Collections.disjoint(
                  List.of(other.port(), other.peerPort()), List.of(node.port(), node.peerPort()));
      if (sameName ? other.origin() != Member.Origin.JOINED || !sameAddress : sameAddress) {
        throw new RefusedException(
            Problem.CONFLICT,
            "The cluster has a node %s at %s:%d. Choose another name and address, or remove that node"
                .formatted(other.name(), other.host(), other.port()));
      }
    }
    return topology.withNode(node);
  }
}
