package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.replica.Choice;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.ReplicaStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Changes to which nodes hold a group. Each answers with how the group's replicas then stand. */
final class AdminRoutes {

  private static final int MAX_NAMES_CHARS = 1024;

  private final Supplier<Cluster> cluster;
  private final Groups groups;
  private final Predicate<String> stillUploads;
  private final AuditRoutes audit;

  /**
   * How a group's replicas stand.
   *
   * @param wanted where the group should be
   * @param placement what this node's cluster file has written for it, if anything
   */
  record Replicas(List<ReplicaStatus> replicas, List<String> wanted, List<String> placement) {
    /** A replica that a move has removed takes itself for a follower until it has retired. */
    static Replicas of(List<ReplicaStatus> surveyed, List<String> placed, List<String> placement) {
      Set<String> members = ReplicaStatus.membersOf(surveyed);
      Predicate<ReplicaStatus> removed =
          it ->
              it.healthy()
                  && !members.isEmpty()
                  && !members.contains(it.node())
                  && !placed.contains(it.node());
      return new Replicas(surveyed.stream().filter(removed.negate()).toList(), placed, placement);
    }
  }

  /** The groups that had forked, by name, and where the losers' own actions are. */
  record Chosen(Map<String, Replicas> groups, List<Choice.Dropped> dropped) {}

  AdminRoutes(
      Supplier<Cluster> cluster, Groups groups, AuditRoutes audit, Predicate<String> stillUploads) {
    this.stillUploads = stillUploads;
    this.audit = audit;
    this.cluster = cluster;
    this.groups = groups;
  }

  void mount(Routes routes) {
    routes.get("/v1/admin/groups/:group", Permission.INSPECT, exchange -> survey(group(exchange)));
    routes.post("/v1/admin/groups/:group/move", Permission.OPERATE, this::move);
    routes.post("/v1/admin/groups/:group/resume", Permission.OPERATE, this::resume);
    routes.post("/v1/admin/choose", Permission.OPERATE, this::choose);
    routes.post("/v1/admin/found", Permission.OPERATE, this::found);
    routes.post("/v1/admin/skip-backup", Permission.OPERATE, this::skipBackup);
  }

  /** The layout says where to, so that it and the group cannot be left to disagree. */
  private Replicas move(Exchange exchange) {
    GroupSpec group = group(exchange);
    String reason = exchange.body(Orders.Move.class).reason();
    List<String> nodes = group.nodeNames();
    audit.admit(exchange, reason, "move", group.name() + " to " + String.join(", ", nodes));
    await(groups.changeReplicas(group.number(), nodes));
    return survey(group);
  }

  private Replicas resume(Exchange exchange) {
    GroupSpec group = group(exchange);
    Orders.Resume order = exchange.body(Orders.Resume.class);

    order.gone().forEach(node -> Envelope.required("a node's name", node));
    String gone = String.join(", ", order.gone());
    boolean startEmpty = Boolean.TRUE.equals(order.startEmpty());
    Admission.checkLength("gone", gone.length(), MAX_NAMES_CHARS);
    for (String node : order.gone()) {
      if (stillUploads.test(node)) {
        throw new RefusedException(
            Problem.CONFLICT,
            node
                + " is not gone: it still uploads to the backup, and may be serving. Stop it"
                + " first");
      }
    }
    audit.admit(
        exchange,
        order.reason(),
        "resume",
        group.name()
            + (gone.isEmpty() ? "" : " without " + gone)
            + (startEmpty ? ", empty if need be" : ""));
    await(groups.resumeWithout(group.number(), Set.copyOf(order.gone()), startEmpty));
    return survey(group);
  }

  private Replicas found(Exchange exchange) {
    ClusterFile.requireCounts(cluster.get(), 0);
    audit.admit(exchange, exchange.body(Orders.Move.class).reason(), "found", cluster.get().name());
    await(groups.found());
    return survey(cluster.get().groups().getFirst());
  }

  private Replicas skipBackup(Exchange exchange) {
    String reason = exchange.body(Orders.Move.class).reason();
    audit.admit(exchange, reason, "skip-backup", "no disk is from a snapshot");
    await(groups.skipBackup());
    return survey(cluster.get().groups().getFirst());
  }

  private Chosen choose(Exchange exchange) {
    Orders.Choose order = exchange.body(Orders.Choose.class);
    order.winners().forEach(node -> Envelope.required("a node's name", node));
    String winners = String.join(", ", order.winners());
    Admission.checkLength("winners", winners.length(), MAX_NAMES_CHARS);
    if (order.winners().isEmpty()) {
      throw new IllegalArgumentException("winners must name one node or more");
    }
    for (String winner : order.winners()) {
      if (cluster.get().nodes().stream().noneMatch(node -> node.name().equals(winner))) {
        throw new RefusedException(
            Problem.NOT_FOUND,
            "The cluster has no node " + winner + ". If it was removed, undrain it first");
      }
    }
    boolean dryRun = Boolean.TRUE.equals(order.dryRun());
    audit.admit(
        exchange, order.reason(), dryRun ? "compare" : "choose", "the history of " + winners);
    List<GroupSpec> all = cluster.get().groups();
    var settled = new LinkedHashMap<String, Replicas>();
    Choice choice =
        await(
            groups.chooseHistory(
                all.stream().map(GroupSpec::name).toList(), order.winners(), dryRun));
    for (int group : choice.groups()) {
      settled.put(all.get(group).name(), survey(all.get(group)));
    }
    return new Chosen(settled, choice.dropped());
  }

  private Replicas survey(GroupSpec group) {
    return Replicas.of(
        groups.status(group.number()).join(), group.nodeNames(), group.rule().home());
  }

  private GroupSpec group(Exchange exchange) {
    long number = exchange.pathNumber("group");
    List<GroupSpec> all = cluster.get().groups();
    if (number < 0 || number >= all.size()) {
      throw new RefusedException(
          Problem.NOT_FOUND, "The groups are numbered from 0 to " + (all.size() - 1));
    }
    return all.get((int) number);
  }

  private static <T> T await(CompletableFuture<T> change) {
    try {
      return change.join();
    } catch (CompletionException e) {
      throw new RefusedException(
          Problem.CONFLICT, String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage()));
    }
  }
}
