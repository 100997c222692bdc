package dev.unpick.node.http;

import dev.unpick.node.http.StatusRoutes.NodeStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells slow nodes from those that are down. A busy node can be late with its status while it keeps
 * up its part in Raft, so a silent one counts as running if any node that did answer hears from it.
 */
final class RollCall {
  static final Duration PROMPT = Duration.ofMillis(1500);
  static final Duration LIMIT = Duration.ofSeconds(6);

  /** How a request for a node's status ended. */
  sealed interface Answer {}

  record Told(NodeStatus status) implements Answer {}

  /** Without a status. */
  enum Untold implements Answer {
    /** It sent an error, so it runs. */
    REFUSED,
    /** Nothing listens there. */
    ABSENT,
    SILENT
  }

  /** One that is slow and not up is silent: frozen, starved or cut off. It may have no status. */
  record Finding(boolean up, boolean slow, @Nullable NodeStatus status) {}

  private RollCall() {}

  /** Waits beyond the prompt time only for nodes that are known to run. */
  static Map<String, Finding> take(
      Map<String, CompletableFuture<Answer>> answers, Duration prompt, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    await(answers, answers.keySet(), prompt.toNanos());
    Set<String> late = pending(answers);
    while (System.nanoTime() - deadline < 0) {
      Set<String> awaited = pending(answers);
      awaited.retainAll(heard(answers));
      if (awaited.isEmpty()) {
        break;
      }
      await(answers, awaited, deadline - System.nanoTime());
    }
    Set<String> heard = heard(answers);
    var findings = new LinkedHashMap<String, Finding>();
    answers.forEach(
        (node, answer) ->
            findings.put(
                node,
                switch (answer.getNow(Untold.SILENT)) {
                  case Told(NodeStatus status) -> new Finding(true, late.contains(node), status);
                  case Untold.REFUSED -> new Finding(true, true, null);
                  case Untold.ABSENT -> new Finding(false, false, null);
                  case Untold.SILENT -> new Finding(heard.contains(node), true, null);
                }));
    return findings;
  }

  private static Set<String> pending(Map<String, CompletableFuture<Answer>> answers) {
    var nodes = new HashSet<>(answers.keySet());
    nodes.removeIf(node -> Objects.requireNonNull(answers.get(node)).isDone());
    return nodes;
  }

  private static Set<String> heard(Map<String, CompletableFuture<Answer>> answers) {
    var nodes = new HashSet<String>();
    for (CompletableFuture<Answer> answer : answers.values()) {
      if (answer.getNow(Untold.SILENT) instanceof Told(NodeStatus status)) {
        nodes.addAll(Objects.requireNonNullElse(status.hears(), List.of()));
      }
    }
    return nodes;
  }

  private static void await(
      Map<String, CompletableFuture<Answer>> answers, Set<String> nodes, long nanos) {
    CompletableFuture.allOf(nodes.stream().map(answers::get).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS)
        .join();
  }
}
