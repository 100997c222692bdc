package dev.unpick.node.replica;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica, as it sees itself.
 *
 * @param members the group's replicas according to this one's log
 * @param queuedCommands those that wait for the leader's thread
 * @param problem in words for an operator, if there is one
 * @param code the identity of the release that its node was started with, if it is running
 * @param awaitsActivation it leads, and its group still runs another release than that
 */
public record ReplicaStatus(
    int group,
    String node,
    State state,
    @Nullable String leader,
    long term,
    long lastIndex,
    long appliedIndex,
    List<String> members,
    int queuedCommands,
    @Nullable String problem,
    long code,
    boolean awaitsActivation) {

  /** What a replica is doing. */
  public enum State {
    /** It takes commands. */
    LEADER,
    /** It follows, or takes part in an election, or has won one and is not serving yet. */
    FOLLOWER,
    /** It knows what its disk may have lost, and is fetching that. */
    CATCHING_UP,
    /** Its disk may be empty or rolled back, and it waits to hear from the others. */
    UNPROVEN,
    STARTING,
    STOPPING,
    /**
     * It has stopped on an error and keeps trying to start again, or is stuck in a handler, or its
     * jar does not fit its rows.
     */
    FAILED,
    UNREACHABLE,
    /** Its group is new, and the cluster files of some of its nodes do not have it yet. */
    FOUNDING,
    /** Its group has run, and no node of the cluster file has its log. */
    LOST,
    /** Its group has another history too. It has stopped until an operator chooses one. */
    FORKED
  }

  static ReplicaStatus idle(int group, String node, State state, @Nullable String problem) {
    return new ReplicaStatus(group, node, state, null, 0, 0, 0, List.of(), 0, problem, 0, false);
  }

  /**
   * Where the group is: its leader's members or, between two leaders, those of the newest log if
   * most of them say the same. Empty if these replicas cannot tell.
   */
  public static Set<String> membersOf(List<ReplicaStatus> all) {
    List<ReplicaStatus> logs = all.stream().filter(it -> it.lastIndex > 0).toList();
    Comparator<ReplicaStatus> byWeight =
        Comparator.comparingLong(ReplicaStatus::term)
            .thenComparing(it -> it.state == State.LEADER)
            .thenComparingLong(ReplicaStatus::lastIndex);
    return logs.stream()
        .max(byWeight)
        .filter(newest -> newest.state == State.LEADER || newest.isBorneOutBy(logs))
        .map(newest -> Set.copyOf(newest.members))
        .orElse(Set.of());
  }

  private boolean isBorneOutBy(List<ReplicaStatus> logs) {
    Set<String> own = Set.copyOf(members);
    return logs.stream()
            .filter(it -> own.contains(it.node) && own.equals(Set.copyOf(it.members)))
            .count()
        > own.size() / 2;
  }

  ReplicaStatus failed(String why) {
    return as(State.FAILED, why);
  }

  ReplicaStatus as(State other, @Nullable String why) {
    return new ReplicaStatus(
        group,
        node,
        other,
        leader,
        term,
        lastIndex,
        appliedIndex,
        members,
        queuedCommands,
        why,
        code,
        awaitsActivation);
  }

  /** Whether it counts fully towards its group's majority. */
  public boolean healthy() {
    return state == State.LEADER || state == State.FOLLOWER;
  }

  /** Whether a rolling restart may go on to the next node. A new group waits for just that. */
  public boolean ready() {
    return (healthy() && leader != null) || state == State.FOUNDING;
  }

  /** Whether each of these replicas runs, with the same release as this one. */
  public boolean sharesItsCodeWith(List<ReplicaStatus> all) {
    return all.stream().allMatch(other -> other.running() && other.code == code)
        && all.stream().map(ReplicaStatus::node).toList().containsAll(members);
  }

  /** Whether its files opened without damage. */
  boolean running() {
    return healthy() || state == State.CATCHING_UP || isUnproven();
  }

  boolean isUnproven() {
    return state == State.UNPROVEN || state == State.FOUNDING || state == State.LOST;
  }
}
