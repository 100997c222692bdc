package dev.unpick.node.replica;

import dev.unpick.replication.Whereabouts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Where each group may be, by the cluster file. A group can be on any node, since a placement only
 * says where it should go.
 */
record Locator(Set<String> nodes, Placement placement, Foundings foundings) {
  /**
   * It looks at the disk: a neighbour that knows nothing of the group need not be asked, or be up.
   */
  Whereabouts.Fixed locate(int group) {
    List<String> placed = placement.nodesOf(group);
    return new Whereabouts.Fixed(
        placed,
        nodes.stream().filter(node -> !placed.contains(node) && mayHold(node, group)).toList(),
        foundings.hasRun(group));
  }

  /**
   * Those whom this node's own replica has to ask. A neighbour with no replica could only say that
   * the group has run, and a host can have a hundred of those.
   */
  List<String> othersToAsk(int group) {
    boolean knows = foundings.hasSeen(group);
    return locate(group).others().stream()
        .filter(node -> !knows || mayHaveReplica(node, group))
        .toList();
  }

  /** Whether the node is of this machine and its process exists, if only frozen or cut off. */
  boolean runsHere(String node) {
    Path data = placement.neighbours().get(node);
    return data != null && DataLock.isHeld(data);
  }

  private boolean mayHold(String node, int group) {
    Path data = placement.neighbours().get(node);
    return (data != null && Foundings.areNotedIn(data, group)) || mayHaveReplica(node, group);
  }

  private boolean mayHaveReplica(String node, int group) {
    Path data = placement.neighbours().get(node);
    return data == null || !Files.notExists(GroupsConfig.replicaFolder(data, group));
  }
}
