package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.Census;
import dev.unpick.replication.Fork;
import dev.unpick.replication.LogStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How a group stands, by the word of every node that may hold it.
 *
 * @param replicas those that answered, and those that should have
 * @param fork the logs of those that have theirs open, which mostly are all on one side
 */
record Survey(List<ReplicaStatus> replicas, Fork fork) {
  Census census() {
    return fork.census();
  }

  /** What each side has, and what to do about it. */
  String describeFork() {
    return "The group has more than one history. "
        + fork.sides().stream().map(Survey::describe).collect(Collectors.joining())
        + "Keep one with `unpick replica choose --winner NODE --reason TEXT`";
  }

  private static String describe(Fork.Side side) {
    return "That of %s (%s, %s) has %d log %s of its own. "
        .formatted(
            String.join(", ", side.nodes()),
            side.serves() ? "serving" : "stopped",
            side.lineage() == 0
                ? "never resumed"
                : "resumed at " + Instant.ofEpochSecond(side.lineage() / 1000),
            side.ownEntries(),
            side.ownEntries() == 1 ? "entry" : "entries");
  }

  /** One that the group has been resumed without does not count. */
  Optional<LogStatus> leader() {
    return census().logs().stream()
        .filter(log -> log.lineage() == census().latestLineage())
        .filter(log -> is(log.node(), status -> status.state() == State.LEADER))
        .findFirst();
  }

  /** Whether a leader of the node's own history has committed a list of members without it. */
  boolean hasRemoved(String node) {
    return leader()
        .filter(it -> !it.changingMembers() && !it.members().contains(node))
        .filter(it -> !fork.divides(node, it.node()))
        .isPresent();
  }

  /** If so, the node's files have nothing that the group needs. */
  boolean isSoundWithout(String node) {
    return leader()
        .filter(it -> isMajority(it, node, log -> is(log.node(), ReplicaStatus::healthy)))
        .isPresent();
  }

  /**
   * Whether a majority has logs that may be whole. After a reboot of all machines that is the most
   * that can be known, since they wait for the node.
   */
  boolean hasLogsWithout(String node) {
    return !census().logs().isEmpty()
        && isMajority(
            census().best(), node, log -> !log.blank() && log.disk() != LogStatus.Disk.CATCHING_UP);
  }

  /** Whether the group has never run, and some of its nodes have yet to restart to learn of it. */
  boolean awaitsFounders(List<String> placed) {
    return !census().isMissing()
        && census().logs().stream().allMatch(LogStatus::blank)
        && placed.stream().allMatch(census()::hasHeard)
        && !census().logs().stream().map(LogStatus::node).toList().containsAll(placed);
  }

  /**
   * Whether the group has run, and every node that could have its log has said that it does not.
   */
  boolean isLost() {
    return census().isMissing()
        && !census().logs().isEmpty()
        && replicas.stream().allMatch(status -> census().hasHeard(status.node()));
  }

  /** See {@link Census#needsResume}. */
  boolean needsResume() {
    return leader().isEmpty()
        && !census().logs().isEmpty()
        && census().best().members().stream().allMatch(census()::hasHeard)
        && census().needsResume();
  }

  private boolean isMajority(LogStatus of, String without, Predicate<LogStatus> counts) {
    return census().logs().stream()
            .filter(log -> !log.node().equals(without) && of.members().contains(log.node()))
            .filter(log -> log.lineage() == of.lineage() && counts.test(log))
            .count()
        > of.members().size() / 2;
  }

  private boolean is(String node, Predicate<ReplicaStatus> test) {
    return replicas.stream().anyMatch(status -> status.node().equals(node) && test.test(status));
  }
}
