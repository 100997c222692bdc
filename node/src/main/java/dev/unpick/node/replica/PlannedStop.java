package dev.unpick.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a node does before it stops on purpose, within the {@link StopLimits}. */
record PlannedStop(
    Map<Integer, Replica> replicas, Admin admin, Dispatcher dispatcher, Executor workers) {
  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(2);
  private static final Duration GENTLE_GAP = Duration.ofMillis(80);
  static final Duration GENTLE_SPAN = Duration.ofSeconds(8);

  /**
   * Hands leaderships over, lets outside calls end, and takes snapshots.
   *
   * @param isYoung whether a node has only just started, as the last one of a rolling restart has
   */
  void prepare(Predicate<String> isYoung) {
    List<Integer> gentle =
        replicas.keySet().stream().filter(it -> isBusyBeside(replicas.get(it), isYoung)).toList();
    var handovers = new ArrayList<CompletableFuture<?>>();
    replicas.forEach(
        (group, replica) -> {
          long delay = delayOf(Math.max(0, gentle.indexOf(group)), gentle.size()).toMillis();
          Executor later = CompletableFuture.delayedExecutor(delay, TimeUnit.MILLISECONDS, workers);
          handovers.add(
              CompletableFuture.completedFuture(group)
                  .thenComposeAsync(_ -> retire(group, replica), later));
        });
    awaitAll(handovers, StopLimits.HANDOVERS);
    dispatcher.close(StopLimits.ATTEMPTS);
    snapshot();
  }

  private static boolean isBusyBeside(@Nullable Replica replica, Predicate<String> fellow) {
    if (replica == null || replica.load() == Balancer.Load.IDLE) {
      return false;
    }
    ReplicaStatus own = replica.status();
    return own.members().stream().filter(it -> !it.equals(own.node())).anyMatch(fellow);
  }

  /**
   * A young node gets busy leaders one by one, so it compiles their code under part of the load.
   */
  static Duration delayOf(int place, int leaders) {
    Duration spread = GENTLE_SPAN.dividedBy(Math.max(1, leaders));
    return (spread.compareTo(GENTLE_GAP) < 0 ? spread : GENTLE_GAP).multipliedBy(place);
  }

  void snapshot() {
    awaitAll(snapshotAll(), StopLimits.SNAPSHOTS);
  }

  /** Only so many at a time, since each takes several threads. */
  private List<CompletableFuture<Boolean>> snapshotAll() {
    var lanes =
        new ArrayDeque<>(
            Collections.nCopies(FileThreads.COUNT, CompletableFuture.completedFuture(true)));
    for (Replica replica : replicas.values()) {
      lanes.add(lanes.remove().thenComposeAsync(_ -> replica.snapshot(), workers));
    }
    return List.copyOf(lanes);
  }

  private CompletableFuture<?> retire(int group, Replica replica) {
    ReplicaStatus own = replica.status();
    replica.announceStop();
    if (!own.node().equals(own.leader())) {
      return CompletableFuture.completedFuture(own);
    }
    return admin
        .survey(group)
        .thenAcceptAsync(
            survey ->
                replica
                    .successor(own, survey.replicas())
                    .ifPresent(
                        successor -> {
                          replica.handOver(successor);
                          Waiting.until(() -> successor.equals(replica.leader()), HANDOVER_LIMIT);
                        }),
            workers);
  }

  private static void awaitAll(List<? extends CompletableFuture<?>> steps, Duration limit) {
    CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .orTimeout(limit.toSeconds(), TimeUnit.SECONDS)
        .handle((_, error) -> error == null)
        .join();
  }
}
