package dev.unpick.core.topology;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the planner last found. Every node is told, so that any can show it, and the next planner
 * need not start its timers again.
 *
 * @param silentMillis by silent node, how much of the grace time has passed
 * @param paused whether so many nodes are silent that nothing moves
 * @param blocked by group, why a replica that should leave its node cannot
 * @param emptied the nodes that are to hold nothing, and by the groups' logs hold nothing
 */
public record Outlook(
    long graceMillis,
    Map<String, Long> silentMillis,
    boolean paused,
    Map<Integer, Obstacle> blocked,
    Restarts restarts,
    Set<String> emptied) {

  /**
   * A rollout's progress.
   *
   * @param waiting the nodes that do not run it yet
   * @param now the node that is to restart
   * @param interrupted while a proposal is checked, the progress of the rollout before it
   */
  public record Restarts(
      long serial,
      Map<String, NodeReport.Code> waiting,
      @Nullable String now,
      @Nullable Restarts interrupted) {
    static final Restarts NONE = new Restarts(0, Map.of(), null, null);
  }

  /** What keeps a replica on a dead or draining node. */
  public enum Obstacle {
    NO_MAJORITY,
    NO_TARGET,
    OTHER_REPLICA_DOWN
  }

  public static Outlook calm(long graceMillis) {
    return new Outlook(graceMillis, Map.of(), false, Map.of(), Restarts.NONE, Set.of());
  }

  public boolean isDead(String node) {
    return silentMillis.getOrDefault(node, -1L) >= graceMillis;
  }
}
