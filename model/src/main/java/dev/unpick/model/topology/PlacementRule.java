package dev.unpick.model.topology;

import java.util.List;

/**
 * What the cluster file asks for one group.
 *
 * @param home its hand-written placement, which it leaves only while a node cannot have it; empty
 *     if it has none
 * @param allowed the only nodes that it may ever be on; empty for all
 */
public record PlacementRule(int replicas, List<String> home, List<String> allowed) {

  public static PlacementRule anywhere(int replicas) {
    return new PlacementRule(replicas, List.of(), List.of());
  }

  public boolean allows(String node) {
    return allowed.isEmpty() || allowed.contains(node);
  }
}
