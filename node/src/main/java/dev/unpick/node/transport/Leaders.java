package dev.unpick.node.transport;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where each group's leader probably is. A replica on this node knows best. For other groups there
 * is a guess, which follows hints and otherwise moves round the group's nodes. Thread-safe.
 */
public final class Leaders {
  private static final long CONFIRMATION_NANOS = 100_000_000;

  /** Finds this node's replica of a group. */
  public interface Replicas {
    @Nullable LocalReplica find(Integer group);
  }

  private record Guess(String node, boolean confirmed, long sinceNanos) {}

  private final String self;
  private final IntFunction<List<String>> placement;
  private final Replicas replicas;
  private final IntConsumer hasLed;
  private final Map<Integer, Guess> guesses = new ConcurrentHashMap<>();

  public Leaders(
      String self, IntFunction<List<String>> placement, Replicas replicas, IntConsumer hasLed) {
    this.hasLed = hasLed;
    this.self = self;
    this.placement = placement;
    this.replicas = replicas;
  }

  /** The leader according to this node's replica or, if it has none, the current guess. */
  public @Nullable String known(int group) {
    LocalReplica local = replicas.find(group);
    return local != null ? local.leader() : exists(group) ? guess(group) : null;
  }

  /** The node has just acted as the leader. */
  public void confirm(int group, String node) {
    hasLed.accept(group);
    guesses.put(group, new Guess(node, true, System.nanoTime()));
  }

  boolean exists(int group) {
    return !placement.apply(group).isEmpty();
  }

  @Nullable LocalReplica local(int group) {
    return replicas.find(group);
  }

  /** What to tell a sender that came to the wrong node: another node, or empty. */
  String hint(int group) {
    LocalReplica local = replicas.find(group);
    String leader = local == null ? null : local.leader();
    return leader == null ? "" : leader;
  }

  /** The node to try next, which may be this one. */
  String target(int group) {
    String hint = hint(group);
    return hint.isEmpty() ? guess(group) : hint;
  }

  boolean isConfirmed(int group, String node) {
    Guess guess = guesses.get(group);
    return guess != null
        && guess.confirmed()
        && guess.node().equals(node)
        && System.nanoTime() - guess.sinceNanos() < CONFIRMATION_NANOS;
  }

  /** The node did not answer, or does not lead. */
  void miss(int group, String node, String hint) {
    List<String> nodes = placement.apply(group);
    String next = hint.isEmpty() ? nodes.get((nodes.indexOf(node) + 1) % nodes.size()) : hint;
    // Many senders find the same miss, and must not move a better guess along again.
    guesses.compute(
        group,
        (_, guess) ->
            guess == null || guess.node().equals(node) ? new Guess(next, false, 0) : guess);
  }

  boolean isSelf(String node) {
    return node.equals(self);
  }

  private String guess(int group) {
    Guess guess = guesses.get(group);
    return guess == null ? placement.apply(group).getFirst() : guess.node();
  }
}
