package dev.unpick.replication;

import java.util.List;

/**
 * What a node can tell of where a group is without asking. Only the group's log says who its
 * members are. Neither method may block.
 */
public interface Whereabouts {
  /** Where the group should be. If no node holds it yet, these found it. */
  List<String> placed();

  /** Every other node that may hold it. */
  List<String> others();

  record Fixed(List<String> placed, List<String> others) implements Whereabouts {}
}
