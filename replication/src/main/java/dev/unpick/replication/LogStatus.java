package dev.unpick.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of itself.
 *
 * @param leader the node that it takes for the leader, which may be itself
 * @param last the end of its log
 * @param appliedIndex the last entry that its listener was given
 * @param waitingFor while its disk is unproven, the members that it has not heard from
 */
public record LogStatus(
    String node,
    long term,
    @Nullable String leader,
    Position last,
    long appliedIndex,
    Disk disk,
    List<String> members,
    List<String> waitingFor) {

  public boolean leads() {
    return node.equals(leader);
  }

  /** How far a replica's disk can be trusted. */
  public enum Disk {
    /** It may be empty or rolled back. The replica neither votes, stands nor takes entries. */
    UNPROVEN,
    /** The replica knows what it may have lost, and stands for election once it has that back. */
    CATCHING_UP,
    CURRENT
  }
}
