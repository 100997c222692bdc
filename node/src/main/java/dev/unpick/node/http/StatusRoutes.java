package dev.unpick.node.http;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.Topology;
import dev.unpick.core.inspect.BacklogReport;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.view.Backlogs;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.upgrade.RunningBuild;
import dev.unpick.replication.link.Links;
import io.netty.channel.ConnectTimeoutException;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import io.vertx.ext.web.RoutingContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Health checks, metrics, and the status of this node and of the whole cluster. */
final class StatusRoutes {
  private static final int SCRAPE_PATIENCE_SECONDS = 2;
  private static final Reply TOO_SLOW = Reply.refuse(Problem.UNAVAILABLE, "It is too slow");

  private final String self;
  private final BooleanSupplier isJoining;
  private final LongSupplier switchedFor;
  private final Supplier<Cluster> cluster;
  private final Catalog catalog;
  private final Groups groups;
  private final Metrics metrics;
  private final Supplier<Optional<String>> trouble;
  private final HttpClient peers;

  /** The nodes that it hears from are listed only if they were asked for. */
  record NodeStatus(
      String name,
      ClusterStatus.Traffic traffic,
      List<ReplicaStatus> replicas,
      @Nullable List<String> hears,
      @Nullable String trouble,
      @Nullable String linkVersion,
      ClusterStatus.@Nullable Disk disk) {}

  StatusRoutes(
      String self,
      BooleanSupplier isJoining,
      LongSupplier switchedFor,
      Supplier<Cluster> cluster,
      Catalog catalog,
      Groups groups,
      Metrics metrics,
      Supplier<Optional<String>> trouble,
      HttpClient peers) {
    this.trouble = trouble;
    this.self = self;
    this.isJoining = isJoining;
    this.switchedFor = switchedFor;
    this.cluster = cluster;
    this.catalog = catalog;
    this.groups = groups;
    this.metrics = metrics;
    this.peers = peers;
  }

  void mount(Routes routes) {
    routes
        .router()
        .get("/health/live")
        .handler(
            context -> {
              context.response().putHeader(ClusterStatus.NAME_HEADER, cluster.get().name());
              long upgrade = switchedFor.getAsLong();
              if (upgrade != 0) {
                context.response().putHeader(ClusterStatus.UPGRADE_HEADER, Long.toString(upgrade));
                context.response().putHeader(ClusterStatus.BUILD_HEADER, RunningBuild.DIGEST);
              }
              health(context, true);
            });
    routes
        .router()
        .get("/health/ready")
        .handler(
            context ->
                health(
                    context,
                    !isJoining.getAsBoolean()
                        && groups.localStatus().stream()
                            .allMatch(it -> it.ready() || isMoving(it.group()))));
    routes.router().get("/health/groups").handler(this::standings);
    routes.router().get("/health/groups/:group").handler(this::standing);
    routes.get(
        "/v1/node",
        Permission.INSPECT,
        exchange -> own(exchange.query("hears").filter("true"::equals).isPresent()));
    routes.get("/v1/status", Permission.INSPECT, this::gather);
    routes.get("/metrics", Permission.INSPECT, this::scrape);
  }

  /** A load balancer would otherwise drop every node that is sent a dead node's replicas. */
  private boolean isMoving(int group) {
    Assignment place = cluster.get().groups().get(group).assignment();
    return place.arriving().contains(self) || !place.replicas().contains(self);
  }

  private static void health(RoutingContext context, boolean ok) {
    Responses.json(context.response(), ok ? 200 : 503, Json.write(Map.of("ok", ok)));
  }

  /** 200 only from the leader, so that a load balancer can follow it as the client does. */
  private void standing(RoutingContext context) {
    String group = context.pathParam("group");
    Topology.Standing standing =
        groups.localStatus().stream()
            .filter(replica -> Integer.toString(replica.group()).equals(group))
            .map(this::standing)
            .findFirst()
            .orElse(Topology.Standing.NONE);
    Responses.json(
        context.response(),
        standing == Topology.Standing.LEADER ? 200 : 503,
        Json.write(new Topology.Probe(standing)));
  }

  private Topology.Standing standing(ReplicaStatus replica) {
    if (replica.state() == ReplicaStatus.State.LEADER) {
      return Topology.Standing.LEADER;
    }
    return replica.healthy() && replica.leader() != null
        ? Topology.Standing.FOLLOWER
        : Topology.Standing.NONE;
  }

  private void standings(RoutingContext context) {
    Map<Topology.Standing, Set<Integer>> all =
        groups.localStatus().stream()
            .collect(
                groupingBy(
                    this::standing, mapping(ReplicaStatus::group, toCollection(TreeSet::new))));
    Responses.json(
        context.response(),
        200,
        Json.write(
            new Topology.Standings(
                all.getOrDefault(Topology.Standing.LEADER, Set.of()),
                all.getOrDefault(Topology.Standing.FOLLOWER, Set.of()))));
  }

  private @Nullable Object scrape(Exchange exchange) {
    List<ReplicaStatus> replicas = groups.localStatus();
    exchange
        .response()
        .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
        .end(metrics.scrape(replicas, backlogs(replicas), catalog::groupName));
    return null;
  }

  /** Of the groups that this node leads. A scrape must still answer while one of them hangs. */
  private Backlogs backlogs(List<ReplicaStatus> replicas) {
    Leaders leaders =
        asks ->
            asks.stream()
                .map(
                    ask ->
                        groups
                            .execute(ask.group(), List.of(ask.command()))
                            .thenApply(List::getFirst)
                            .completeOnTimeout(TOO_SLOW, SCRAPE_PATIENCE_SECONDS, TimeUnit.SECONDS))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    return BacklogReport.of(
        catalog,
        leaders,
        replicas.stream()
            .filter(replica -> replica.state() == ReplicaStatus.State.LEADER)
            .map(ReplicaStatus::group)
            .toList());
  }

  private NodeStatus own(boolean withPeers) {
    ClusterStatus.Disk disk = groups.diskOutlook();
    return new NodeStatus(
        self,
        metrics.lastSecond(),
        groups.localStatus(),
        withPeers ? groups.heardLately() : null,
        trouble.get().or(disk::trouble).or(groups.vitals()::trouble).orElse(null),
        Links.VERSION,
        disk);
  }

  private ClusterStatus gather(Exchange exchange) {
    Cluster layout = cluster.get();
    var answers = new LinkedHashMap<String, CompletableFuture<RollCall.Answer>>();
    layout.nodes().forEach(node -> answers.put(node.name(), ask(layout, node, exchange)));
    var nodes = new ArrayList<ClusterStatus.Node>();
    var replicas = new ArrayList<ReplicaStatus>();
    var tooSlow = new HashSet<String>();
    var hears = new HashMap<String, List<String>>();
    RollCall.take(answers, RollCall.PROMPT, RollCall.LIMIT)
        .forEach(
            (name, found) -> {
              NodeStatus status = found.status();
              nodes.add(
                  new ClusterStatus.Node(
                      name,
                      layout.url(layout.nodeOrThrow(name)),
                      found.up(),
                      found.slow() ? true : null,
                      status == null ? null : status.traffic(),
                      status == null ? null : status.trouble(),
                      status == null ? null : status.disk()));
              if (status != null) {
                replicas.addAll(status.replicas());
                if (status.hears() != null) {
                  hears.put(name, status.hears());
                }
              } else if (found.up()) {
                tooSlow.add(name);
              }
            });
    return new ClusterStatus(
        layout.name(),
        nodes,
        layout.groups().stream()
            .map(
                group ->
                    summarise(
                        group,
                        replicas.stream().filter(it -> it.group() == group.number()).toList(),
                        tooSlow,
                        hears))
            .toList());
  }

  /** Asks with the caller's own token, so that a node needs no rights of its own here. */
  private CompletableFuture<RollCall.Answer> ask(Cluster layout, NodeSpec node, Exchange exchange) {
    if (node.name().equals(self)) {
      return CompletableFuture.completedFuture(new RollCall.Told(own(true)));
    }
    var options =
        new RequestOptions()
            .setAbsoluteURI(layout.url(node) + "/v1/node?hears=true")
            .setTimeout(RollCall.LIMIT.toMillis());
    for (String header : List.of("Authorization", "traceparent", "tracestate")) {
      exchange
          .request()
          .headers()
          .getAll(header)
          .forEach(value -> options.addHeader(header, value));
    }
    return peers
        .request(options)
        .compose(request -> request.send().compose(StatusRoutes::read))
        .otherwise(
            failure ->
                failure instanceof TimeoutException || failure instanceof ConnectTimeoutException
                    ? RollCall.Untold.SILENT
                    : RollCall.Untold.ABSENT)
        .toCompletionStage()
        .toCompletableFuture();
  }

  private static Future<RollCall.Answer> read(HttpClientResponse response) {
    return response
        .body()
        .map(
            body ->
                response.statusCode() == 200
                    ? new RollCall.Told(Json.read(body.toString(), NodeStatus.class))
                    : RollCall.Untold.REFUSED);
  }

  static ClusterStatus.Group summarise(
      GroupSpec group,
      List<ReplicaStatus> reports,
      Set<String> tooSlow,
      Map<String, List<String>> hears) {
    // A leader that is too slow to speak for itself is known by those who follow it.
    Optional<ReplicaStatus> leader =
        reports.stream()
            .filter(it -> it.state() == ReplicaStatus.State.LEADER || tooSlow.contains(it.leader()))
            .max(Comparator.comparingLong(ReplicaStatus::term));
    List<String> members =
        leader
            .or(
                () ->
                    reports.stream()
                        .filter(it -> it.lastIndex() > 0)
                        .max(
                            Comparator.comparingLong(ReplicaStatus::term)
                                .thenComparingLong(ReplicaStatus::lastIndex)))
            .map(ReplicaStatus::members)
            .filter(names -> !names.isEmpty())
            .orElse(group.nodeNames());
    String leading =
        leader
            .map(it -> it.state() == ReplicaStatus.State.LEADER ? it.node() : it.leader())
            .orElse(null);
    var troubles = new ArrayList<String>();
    // The side that has stopped need not be among the members of the side that serves.
    List<ReplicaStatus> forked =
        reports.stream().filter(it -> it.state() == ReplicaStatus.State.FORKED).toList();
    if (!forked.isEmpty()) {
      troubles.add(
          sorted(forked.stream().map(ReplicaStatus::node).toList())
              + ClusterStatus.FORKED
              + forked.getFirst().problem());
    } else if (group.move() == null && !Set.copyOf(members).equals(Set.copyOf(group.nodeNames()))) {
      // After a resume, a group may have one replica left, while every node looks well.
      troubles.add(
          "its replicas are on %s, but the %s says %s. Run unpick replica move"
              .formatted(
                  sorted(members),
                  group.nodeNames().equals(group.rule().home()) ? "cluster file" : "topology",
                  sorted(group.nodeNames())));
    }
    for (String member : members) {
      ReplicaStatus report =
          reports.stream().filter(it -> it.node().equals(member)).findFirst().orElse(null);
      if (report == null) {
        troubles.add(
            member
                + (tooSlow.contains(member)
                    ? ": running, but too slow to give its state"
                    : ": unreachable"));
      } else if (!forked.contains(report) && (!report.healthy() || report.problem() != null)) {
        String state = report.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        troubles.add(
            member
                + ": "
                + state
                + (report.problem() == null ? "" : " (" + report.problem() + ")"));
      } else if (leading != null
          && report.leader() == null
          && !hears.getOrDefault(member, List.of(leading)).contains(leading)) {
        troubles.add(member + ": cut off from " + leading + " (its log says why)");
      }
    }
    // Replicas that differ are no trouble by themselves: a rolling restart waits for there to be
    // none.
    if (leader.isPresent()
        && leader.get().awaitsActivation()
        && (!troubles.isEmpty() || leader.get().sharesItsCodeWith(reports))) {
      troubles.add(ClusterStatus.AWAITS_ACTIVATION);
    }
    return new ClusterStatus.Group(group.number(), group.name(), leading, members, troubles);
  }

  private static String sorted(List<String> nodes) {
    return String.join(", ", nodes.stream().sorted().toList());
  }
}
