package dev.unpick.model.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one group should be. Only its log says where it is.
 *
 * @param replicas the first is the preferred leader
 * @param move set while the cluster is taking it there by itself
 */
public record Assignment(List<String> replicas, PlacementRule rule, @Nullable Move move) {

  /** The nodes that it had before, and goes back to if the move fails. */
  public record Move(List<String> from, Reason reason) {}

  /** Why a replica moves. */
  public enum Reason {
    /** Its node is dead. */
    HEAL,
    DRAIN,
    /** It fits the group's rule, or spreads over zones and hosts, better there. */
    PLACEMENT,
    /** It evens out load or disks. */
    BALANCE
  }

  public Assignment settledOn(List<String> nodes) {
    return new Assignment(nodes, rule, null);
  }

  public Assignment movingTo(List<String> nodes, Reason reason) {
    return new Assignment(nodes, rule, new Move(replicas, reason));
  }

  /** The nodes that its move adds. */
  public List<String> arriving() {
    return move == null ? List.of() : except(replicas, move.from);
  }

  /** The nodes that its move takes away. */
  public List<String> leaving() {
    return move == null ? List.of() : except(move.from, replicas);
  }

  public boolean involves(String node) {
    return replicas.contains(node) || (move != null && move.from.contains(node));
  }

  public static List<String> except(List<String> nodes, List<String> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }
}
