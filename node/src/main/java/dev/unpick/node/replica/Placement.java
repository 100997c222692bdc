package dev.unpick.node.replica;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes hold each group.
 *
 * @param replicas by group number; a group's leadership returns to its first node when that is fit
 * @param neighbours the data folders of the nodes that run on this machine
 * @param lacksPermit whether this node has no permit to found a cluster
 * @param founded the groups that are known to have run
 */
public record Placement(
    List<List<String>> replicas,
    Map<String, Path> neighbours,
    boolean lacksPermit,
    Set<Integer> founded) {
  public Placement(List<List<String>> replicas) {
    this(replicas, Map.of(), false, Set.of());
  }

  public Placement {
    neighbours = Map.copyOf(neighbours);
    replicas = replicas.stream().map(List::copyOf).toList();
    replicas.forEach(Placement::check);
  }

  public List<String> nodesOf(int group) {
    return group >= 0 && group < replicas.size() ? replicas.get(group) : List.of();
  }

  public List<Integer> groupsOn(String node) {
    return IntStream.range(0, replicas.size())
        .filter(group -> replicas.get(group).contains(node))
        .boxed()
        .toList();
  }

  static void check(List<String> nodes) {
    if (!Set.of(1, 3, 5).contains(nodes.size()) || Set.copyOf(nodes).size() != nodes.size()) {
      throw new IllegalArgumentException("A group needs 1, 3 or 5 different nodes, not " + nodes);
    }
  }
}
