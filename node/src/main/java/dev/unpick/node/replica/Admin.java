package dev.unpick.node.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.unpick.model.Json;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Questions and operators' orders for a replica on any node. */
final class Admin implements Links.Service {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** A link gives up on a silent peer after three seconds, so only a slow one uses all of this. */
  private static final Duration PATIENT_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration CHANGE_TIMEOUT = Duration.ofHours(12);

  enum Verb {
    STATUS,
    CHANGE_REPLICAS,
    RESUME_WITHOUT
  }

  record Order(Verb verb, int group, List<String> nodes) {}

  /** The replica's status after the order, or why the order failed. */
  record Result(@Nullable ReplicaStatus status, @Nullable String error) {}

  private final Links links;
  private final Map<Integer, Replica> replicas;
  private final Supplier<Placement> placement;
  private final Executor workers;

  Admin(
      Links links,
      Map<Integer, Replica> replicas,
      Supplier<Placement> placement,
      Executor workers) {
    this.links = links;
    this.replicas = replicas;
    this.placement = placement;
    this.workers = workers;
  }

  /** For upkeep, which asks again in a second anyway. */
  CompletableFuture<List<ReplicaStatus>> survey(int group) {
    return survey(group, STATUS_TIMEOUT);
  }

  /** For an operator, who must not be told that a busy node is gone. */
  CompletableFuture<List<ReplicaStatus>> surveyPatiently(int group) {
    return survey(group, PATIENT_TIMEOUT);
  }

  /** Asks the nodes in the cluster file, and then any other members that their logs name. */
  private CompletableFuture<List<ReplicaStatus>> survey(int group, Duration timeout) {
    List<String> placed = placement.get().nodesOf(group);
    return survey(group, placed, timeout)
        .thenCompose(
            first -> {
              Set<String> others = new LinkedHashSet<>();
              first.forEach(status -> others.addAll(status.members()));
              placed.forEach(others::remove);
              return survey(group, List.copyOf(others), timeout)
                  .thenApply(
                      second -> {
                        List<ReplicaStatus> all = new ArrayList<>(first);
                        all.addAll(second);
                        return all;
                      });
            });
  }

  CompletableFuture<?> changeReplicas(int group, List<String> nodes) {
    return surveyPatiently(group)
        .thenCompose(
            all -> {
              Placement.check(nodes);
              for (ReplicaStatus status : all) {
                if (status.state() == State.LEADER) {
                  return order(
                      status.node(), new Order(Verb.CHANGE_REPLICAS, group, nodes), CHANGE_TIMEOUT);
                }
              }
              throw new IllegalStateException("The group has no leader to change its replicas");
            });
  }

  CompletableFuture<?> resumeWithout(int group, Set<String> gone) {
    var order = new Order(Verb.RESUME_WITHOUT, group, List.copyOf(gone));
    return surveyPatiently(group)
        .thenCompose(
            all -> {
              all.forEach(status -> checkResumable(status, gone));
              List<String> nodes = all.stream().map(ReplicaStatus::node).toList();
              if (!nodes.containsAll(gone) || gone.containsAll(nodes)) {
                throw new IllegalArgumentException("Name some, but not all, of " + nodes);
              }
              return CompletableFuture.allOf(
                  nodes.stream()
                      .filter(node -> !gone.contains(node))
                      .map(node -> order(node, order, CHANGE_TIMEOUT))
                      .toArray(CompletableFuture<?>[]::new));
            });
  }

  @Override
  public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
    var _ =
        CompletableFuture.supplyAsync(
                () -> Json.read(new String(request, UTF_8), Order.class), workers)
            .thenCompose(this::obey)
            .handle((status, error) -> new Result(status, error == null ? null : describe(error)))
            .thenAccept(result -> respond.accept(Json.write(result).getBytes(UTF_8)));
  }

  private static void checkResumable(ReplicaStatus status, Set<String> gone) {
    if (status.state() == State.LEADER) {
      throw new IllegalStateException(status.node() + " leads the group, so nothing is halted");
    }
    if (gone.contains(status.node()) && status.running()) {
      throw new IllegalStateException(status.node() + " is not gone: its replica is running");
    }
    if (!gone.contains(status.node()) && !status.running()) {
      throw new IllegalStateException(
          status.node() + " is not running. Start it, or name it as gone too");
    }
  }

  private CompletableFuture<List<ReplicaStatus>> survey(
      int group, List<String> nodes, Duration timeout) {
    List<CompletableFuture<ReplicaStatus>> answers = new ArrayList<>();
    for (String node : nodes) {
      answers.add(
          order(node, new Order(Verb.STATUS, group, List.of()), timeout)
              .exceptionally(e -> ReplicaStatus.idle(group, node, State.UNREACHABLE, describe(e))));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<ReplicaStatus> order(String node, Order order, Duration timeout) {
    if (node.equals(links.self())) {
      return completedFuture(order).thenComposeAsync(this::obey, workers);
    }

    return links
        .request(node, Lane.ADMIN, Json.write(order).getBytes(UTF_8), timeout)
        .thenApplyAsync(
            bytes -> {
              Result result = Json.read(new String(bytes, UTF_8), Result.class);
              if (result.status() == null) {
                throw new IllegalStateException(result.error());
              }
              return result.status();
            },
            workers);
  }

  private CompletableFuture<ReplicaStatus> obey(Order order) {
    Replica replica = replicas.get(order.group());
    if (replica == null) {
      return failedFuture(
          new IllegalStateException(links.self() + " has no replica of group " + order.group()));
    }
    return switch (order.verb()) {
      case STATUS -> completedFuture(replica.status());
      case CHANGE_REPLICAS ->
          replica.logOrThrow().changeMembers(order.nodes()).thenApply(_ -> replica.status());
      case RESUME_WITHOUT -> {
        replica.logOrThrow().resumeWithout(Set.copyOf(order.nodes()));
        yield completedFuture(replica.status());
      }
    };
  }

  private static String describe(Throwable error) {
    Throwable cause =
        error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    return String.valueOf(cause.getMessage());
  }
}
