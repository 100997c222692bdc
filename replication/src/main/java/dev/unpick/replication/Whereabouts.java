package dev.unpick.replication;

import java.util.List;

/**
 * What a node can tell of where a group is without asking. Only the group's log says who its
 * members are. No method may block.
 */
public interface Whereabouts {
  /** Where the group should be. If no node holds it yet, these found it. */
  List<String> placed();

  /** Every other node that may hold it. */
  List<String> others();

  /** Whether a node belongs to the cluster. One that was removed cannot stop the group. */
  default boolean counts(String node) {
    return placed().contains(node) || others().contains(node);
  }

  /** Whether this node knows that the group has run somewhere. It is then not founded again. */
  boolean hasRun();

  record Fixed(List<String> placed, List<String> others, boolean hasRun) implements Whereabouts {}
}
