package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Json;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What the replicas say of themselves, and which groups a fault has left without a majority. */
final class Health {
  private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(3);
  private static final Duration START_PATIENCE = Duration.ofMinutes(1);
  private static final Duration MOVE_PAUSE = Duration.ofMillis(200);

  private static final String REASON = "A fault run";

  private final NodeApi api;
  private final Testbed bed;
  private final String token;
  private final Logbook logbook;
  private final Map<Integer, Long> outageEndMicros = new ConcurrentHashMap<>();

  Health(NodeApi api, Testbed bed, Logbook logbook) {
    this.api = api;
    this.bed = bed;
    this.token = bed.operatorToken();
    this.logbook = logbook;
  }

  /** The replica that claims to lead, or else the first. */
  NodeSpec leaderOf(GroupSpec group) {
    var round = new Round();
    return group.replicas().stream()
        .filter(node -> round.isLedBy(group, node))
        .findFirst()
        .orElse(group.replicas().getFirst());
  }

  void awaitAnswer(NodeSpec node) {
    Loops.await(() -> api.get(node, "/v1/node", token).isOk(), START_PATIENCE);
  }

  /** Waits until each group has a leader and only healthy replicas. If not, that is a hang. */
  boolean awaitWhole(List<GroupSpec> groups) {
    return awaitEach(groups, Round::isWhole, "recovered");
  }

  /** Orders a move, again and again, until each group has just these replicas. */
  boolean awaitMoved(List<GroupSpec> groups) {
    return awaitEach(groups, (_, group) -> orderMove(group), "moved");
  }

  /** Waits until each group is led by its first node. */
  boolean awaitBalanced(List<GroupSpec> groups) {
    return awaitEach(
        groups,
        (round, group) -> round.isLedBy(group, group.replicas().getFirst()),
        "gone back to its first node");
  }

  /** Runs a step until another node leads the group. If none comes to, that is a hang. */
  boolean awaitSuccessor(GroupSpec group, NodeSpec leader, Runnable step) {
    return awaitEach(
        List.of(group),
        (round, _) -> {
          step.run();
          return group.replicas().stream()
              .filter(node -> !node.equals(leader))
              .anyMatch(node -> round.isLedBy(group, node));
        },
        "left the slow " + leader.name());
  }

  /** Orders each group to go on without a node, again and again, until it has a leader. */
  boolean awaitResumed(List<GroupSpec> groups, NodeSpec gone) {
    return awaitEach(groups, (_, group) -> orderResume(group, gone), "resumed");
  }

  private boolean orderResume(GroupSpec group, NodeSpec gone) {
    NodeSpec asked =
        group.replicas().stream().filter(node -> !node.equals(gone)).findFirst().orElseThrow();
    var order = Json.MAPPER.<JsonNode>valueToTree(new Orders.Resume(List.of(gone.name()), REASON));
    BooleanSupplier isLed = () -> new Round().statuses(group).stream().anyMatch(Health::leads);
    return isLed.getAsBoolean()
        || (api.post(asked, adminPath(group, "resume"), bed.freshOperatorToken(), order).isOk()
            && Loops.await(isLed, RECOVERY_PATIENCE));
  }

  private static String adminPath(GroupSpec group, String verb) {
    return "/v1/admin/groups/" + group.number() + "/" + verb;
  }

  private boolean awaitEach(
      List<GroupSpec> groups, BiPredicate<Round, GroupSpec> done, String what) {
    var waiting = new ArrayList<>(groups);
    BooleanSupplier allDone =
        () -> {
          var round = new Round();
          waiting.removeIf(group -> done.test(round, group));
          return waiting.isEmpty();
        };
    if (!Loops.await(allDone, RECOVERY_PATIENCE)) {
      var last = new Round();
      waiting.forEach(
          group ->
              logbook.violation(
                  Violation.HANGS,
                  group.name() + " has not " + what + ": " + last.statuses(group)));
    }
    return waiting.isEmpty();
  }

  /** The answer counts only from a node that has reread the file, so its members are compared. */
  private boolean orderMove(GroupSpec group) {
    NodeApi.Answer answer =
        api.post(
            leaderOf(group),
            adminPath(group, "move"),
            token,
            Json.MAPPER.valueToTree(new Orders.Move(REASON)));
    boolean moved =
        answer.isOk() && replicas(answer).anyMatch(one -> leads(one) && hasMembers(one, group));
    if (!moved) {
      logbook.note("Not moved yet: " + group.name() + " " + answer.body().path("message"));
      Loops.sleep(MOVE_PAUSE);
    }
    return moved;
  }

  void beginOutage(List<GroupSpec> groups) {
    groups.forEach(group -> outageEndMicros.put(group.number(), Long.MAX_VALUE));
  }

  void endOutage(List<GroupSpec> groups) {
    groups.forEach(
        group -> outageEndMicros.replace(group.number(), Long.MAX_VALUE, Span.nowMicros()));
  }

  /** Since when a group has owed its clients an answer. In an outage, that is in the future. */
  long availableSinceMicros(GroupSpec group) {
    return outageEndMicros.getOrDefault(group.number(), 0L);
  }

  /** Asks each node at most once, since its answer has all of its groups. */
  private final class Round {
    private final Map<NodeSpec, List<ReplicaStatus>> answers = new HashMap<>();

    boolean isWhole(GroupSpec group) {
      List<ReplicaStatus> replicas = statuses(group);
      return replicas.size() == group.replicas().size()
          && replicas.stream().allMatch(replica -> replica.healthy() && replica.leader() != null)
          && replicas.stream().allMatch(replica -> hasMembers(replica, group))
          && replicas.stream().anyMatch(Health::leads);
    }

    boolean isLedBy(GroupSpec group, NodeSpec node) {
      return status(node, group).filter(Health::leads).isPresent();
    }

    List<ReplicaStatus> statuses(GroupSpec group) {
      return group.replicas().stream().flatMap(node -> status(node, group).stream()).toList();
    }

    private Optional<ReplicaStatus> status(NodeSpec node, GroupSpec group) {
      return answers
          .computeIfAbsent(node, _ -> replicas(api.get(node, "/v1/node", token)).toList())
          .stream()
          .filter(replica -> replica.group() == group.number())
          .findFirst();
    }
  }

  private static boolean hasMembers(ReplicaStatus replica, GroupSpec group) {
    return Set.copyOf(replica.members()).equals(Set.copyOf(group.nodeNames()));
  }

  private static Stream<ReplicaStatus> replicas(NodeApi.Answer answer) {
    return answer
        .body()
        .path("replicas")
        .valueStream()
        .map(replica -> Json.MAPPER.convertValue(replica, ReplicaStatus.class));
  }

  private static boolean leads(ReplicaStatus replica) {
    return replica.state() == ReplicaStatus.State.LEADER;
  }
}
