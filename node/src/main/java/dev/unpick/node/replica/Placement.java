package dev.unpick.node.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which nodes hold each group.
 *
 * @param replicas by group number; a group's leadership returns to its first node when that is fit
 */
public record Placement(List<List<String>> replicas) {
  public Placement {
    replicas = replicas.stream().map(List::copyOf).toList();
    replicas.forEach(Placement::check);
  }

  /** Picks each group's preferred leader so that nodes lead about equally many. */
  public static Placement balanced(List<List<String>> replicas) {
    Map<String, Integer> leads = new HashMap<>();
    List<List<String>> ordered = new ArrayList<>();
    for (List<String> nodes : replicas) {
      check(nodes);
      // Ties rotate, since the nodes of different groups are often on the same few machines.
      List<String> candidates = new ArrayList<>(nodes);
      Collections.sort(candidates);
      Collections.rotate(candidates, -ordered.size());
      candidates.sort(Comparator.comparing(node -> leads.getOrDefault(node, 0)));
      leads.merge(candidates.getFirst(), 1, Integer::sum);
      ordered.add(candidates);
    }
    return new Placement(ordered);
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
