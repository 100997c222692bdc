package dev.unpick.client;

import dev.unpick.client.wire.Topology;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows where to send one group's requests. It asks all the replicas at once, so a dead or frozen
 * one costs no time. Used on its link's thread only.
 */
final class Finder {
  private static final long ROUND_WHEN_LOST = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long ROUND_IN_DOUBT = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * How long followers must have a leader that does not answer, before one is asked to pass things
   * on.
   */
  private static final long SETTLE_AFTER = TimeUnit.SECONDS.toNanos(1);

  private final int group;
  private final Link link;
  private final Supplier<List<URI>> replicas;
  private final Runnable onFound;

  private final Map<URI, Long> followingSince = new HashMap<>();
  private @Nullable URI target;
  private long lostAt;
  private long nextRound = System.nanoTime();

  Finder(int group, Link link, Supplier<List<URI>> replicas, Runnable onFound) {
    this.group = group;
    this.link = link;
    this.replicas = replicas;
    this.onFound = onFound;
    target = replicas.get().getFirst();
  }

  @Nullable URI target() {
    return target;
  }

  /**
   * After an outage a follower may answer a moment before its leader, and would get the backlog.
   */
  private boolean isLeaderOutOfReach(URI follower, long now) {
    return target == null
        && now - followingSince.computeIfAbsent(follower, _ -> now) > SETTLE_AFTER;
  }

  /** Holds requests back from a node that failed, until some node claims to lead. */
  void lose(URI node) {
    if (node.equals(target)) {
      target = null;
      lostAt = System.nanoTime();
      followingSince.clear();
    }
    search();
  }

  /** Asks every replica who leads, unless it has only just done so. */
  void search() {
    long now = System.nanoTime();
    if (now - nextRound < 0) {
      return;
    }
    // Past an election's time its nodes are restarting, and each probe slows that down.
    nextRound =
        now + (target == null && now - lostAt < SETTLE_AFTER ? ROUND_WHEN_LOST : ROUND_IN_DOUBT);
    replicas.get().forEach(node -> link.to(node).ask(this));
  }

  void hear(URI node, Topology.Standings standings) {
    Topology.Standing standing = standings.in(group);
    boolean usable =
        switch (standing) {
          case LEADER -> true;
          case FOLLOWER -> isLeaderOutOfReach(node, System.nanoTime());
          case NONE -> false;
        };
    if (usable && !node.equals(target)) {
      target = node;
      onFound.run();
    } else if (standing == Topology.Standing.NONE) {
      followingSince.remove(node);
      lose(node);
    }
  }
}
