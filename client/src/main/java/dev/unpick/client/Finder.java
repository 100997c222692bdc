package dev.unpick.client;

import dev.unpick.client.wire.Topology;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows where to send one group's requests. It asks all the replicas at once, so a dead or frozen
 * one costs no time. Used on its link's thread only.
 */
final class Finder {
  private static final long ROUND_WHEN_LOST = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long ROUND_IN_DOUBT = TimeUnit.MILLISECONDS.toNanos(50);

  /** How long no reachable node must claim to lead before a follower is asked to pass things on. */
  private static final long SETTLE_AFTER = TimeUnit.SECONDS.toNanos(1);

  private final int group;
  private final Link link;
  private final Supplier<List<URI>> replicas;
  private final Runnable onFound;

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

  private boolean isLongLost(long now) {
    return target == null && now - lostAt > SETTLE_AFTER;
  }

  /** Holds requests back from a node that failed, until some node claims to lead. */
  void lose(URI node) {
    if (node.equals(target)) {
      target = null;
      lostAt = System.nanoTime();
    }
    search();
  }

  /** Asks every replica who leads, unless it has only just done so. */
  void search() {
    long now = System.nanoTime();
    if (now - nextRound < 0) {
      return;
    }
    nextRound = now + (target == null ? ROUND_WHEN_LOST : ROUND_IN_DOUBT);
    replicas.get().forEach(node -> link.to(node).ask(this));
  }

  void hear(URI node, Topology.Standings standings) {
    Topology.Standing standing = standings.in(group);
    boolean usable =
        switch (standing) {
          case LEADER -> true;
          case FOLLOWER -> isLongLost(System.nanoTime());
          case NONE -> false;
        };
    if (usable && !node.equals(target)) {
      target = node;
      onFound.run();
    } else if (standing == Topology.Standing.NONE) {
      lose(node);
    }
  }
}
