package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.terminal.TextTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * How one group's replicas stand, each by its own account.
 *
 * @param wanted where the group should be
 * @param placement what the answering node's cluster file has written for it, if anything
 */
record Replicas(List<ReplicaStatus> replicas, List<String> wanted, List<String> placement) {
  static Replicas of(Connection connection, ClusterStatus.Group group) {
    return await(
        connection.client().call(connection.token(), "GET", path(group), null, Replicas.class));
  }

  static CompletableFuture<Replicas> order(
      Connection connection, ClusterStatus.Group group, String verb, Object order) {
    return connection
        .client()
        .call(connection.token(), "POST", path(group) + "/" + verb, order, Replicas.class);
  }

  Optional<ReplicaStatus> leader() {
    return replicas.stream().filter(it -> it.state() == ReplicaStatus.State.LEADER).findFirst();
  }

  /** Whether the group has exactly these members. One that is changing its leader has not moved. */
  boolean areOn(List<String> nodes) {
    return ReplicaStatus.membersOf(replicas).equals(Set.copyOf(nodes));
  }

  /** Whether there is a leader, and no majority of its members answers. */
  boolean isLedByTooFew() {
    return leader()
        .map(ReplicaStatus::members)
        .filter(
            members ->
                replicas.stream()
                        .filter(it -> it.state() != ReplicaStatus.State.UNREACHABLE)
                        .filter(it -> members.contains(it.node()))
                        .count()
                    <= members.size() / 2)
        .isPresent();
  }

  /** Whether it has no leader, and one of these has a replica or is awaited, placed or not. */
  boolean isHaltedBy(List<String> nodes) {
    return leader().isEmpty()
        && replicas.stream().map(ReplicaStatus::node).anyMatch(nodes::contains);
  }

  boolean areLost() {
    return replicas.stream().anyMatch(it -> it.state() == ReplicaStatus.State.LOST);
  }

  static String table(Map<String, Replicas> byGroup) {
    var table = new TextTable("Group", "node", "state", "term", "last entry", "applied", "");
    byGroup.forEach(
        (group, all) ->
            all.replicas.forEach(
                replica ->
                    table.add(
                        group,
                        replica.node(),
                        replica.state().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        replica.term(),
                        replica.lastIndex(),
                        replica.appliedIndex(),
                        Objects.toString(replica.problem(), ""))));
    return table.toString();
  }

  private static String path(ClusterStatus.Group group) {
    return "/v1/admin/groups/" + group.number();
  }

  boolean needResume() {
    return replicas.stream().anyMatch(it -> ClusterStatus.NEEDS_RESUME.equals(it.problem()));
  }
}
