package dev.unpick.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of itself.
 *
 * @param lineage zero, or when the group was last resumed. Only logs of one lineage fit together.
 * @param leader the node that it takes for the leader, which may be itself
 * @param last the end of its log
 * @param appliedIndex the last entry that its listener was given
 * @param members the voters by its log or, while that is blank, by its cluster file
 * @param changingMembers whether that list has yet to commit
 * @param learner whether its log has it as a newcomer that does not vote yet
 * @param hasRun whether its node knows that the group has run, here or elsewhere
 * @param restored whether its folder was found copied, rolled back or half refilled, and has not
 *     been current under a leader since
 * @param waitingFor while its disk is unproven, the nodes that it has not heard from
 */
public record LogStatus(
    String node,
    long lineage,
    long term,
    @Nullable String leader,
    Position last,
    long appliedIndex,
    Disk disk,
    List<String> members,
    boolean changingMembers,
    boolean learner,
    boolean hasRun,
    boolean restored,
    List<String> waitingFor) {

  public boolean leads() {
    return node.equals(leader);
  }

  public boolean blank() {
    return last.index() == 0;
  }

  /** How far a replica's disk can be trusted. */
  public enum Disk {
    /** It may be empty or rolled back. The replica neither votes, stands nor takes entries. */
    UNPROVEN,
    /** The replica knows what it may have lost, and stands for election once it has that back. */
    CATCHING_UP,
    CURRENT,
    /** It is current, but a write has not ended for seconds. The replica does not lead. */
    HUNG,
    /**
     * The group was resumed without this log, or never had it. The replica takes no part until it
     * is emptied, or an operator chooses its side of the {@link Fork}.
     */
    SUPERSEDED
  }
}
