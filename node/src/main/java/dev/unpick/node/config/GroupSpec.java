package dev.unpick.node.config;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.PlacementRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator or one partition.
 *
 * @param name {@code coordinator}, or such as {@code billing/2}
 * @param replicas the first is the preferred leader
 * @param move set while the cluster is taking it to those replicas by itself
 */
public record GroupSpec(
    int number,
    String name,
    List<NodeSpec> replicas,
    PlacementRule rule,
    Assignment.@Nullable Move move) {

  /** One that is placed by hand. */
  public GroupSpec(int number, String name, List<NodeSpec> replicas) {
    this(
        number,
        name,
        replicas,
        new PlacementRule(
            replicas.size(), replicas.stream().map(NodeSpec::name).toList(), List.of()),
        null);
  }

  /** Whether the file leaves the choice of its replicas to the cluster. */
  public boolean automatic() {
    return rule.home().isEmpty();
  }

  public Assignment assignment() {
    return new Assignment(nodeNames(), rule, move);
  }

  public List<String> nodeNames() {
    return replicas.stream().map(NodeSpec::name).toList();
  }
}
