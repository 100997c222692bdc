package dev.unpick.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** What a node does before it stops on purpose, within the {@link StopLimits}. */
record PlannedStop(
    Map<Integer, Replica> replicas, Admin admin, Dispatcher dispatcher, Executor workers) {
  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(2);

  /** Hands leaderships over, lets outside calls end, and takes snapshots. */
  void prepare() {
    awaitAll(
        replicas.entrySet().stream().map(it -> retire(it.getKey(), it.getValue())).toList(),
        StopLimits.HANDOVERS);
    dispatcher.close(StopLimits.ATTEMPTS);
    snapshot();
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
