package dev.unpick.core.topology;

import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Times each node's silence. Many nodes that fall silent together are more likely cut off, or
 * without power, than destroyed, and copying all their data would overload the rest. So their
 * timers stand still until enough are back.
 */
final class FailureDetector {
  /** More than one node in this many is many. */
  private static final int MANY = 4;

  private final long graceMillis;
  private Map<String, Long> silentMillis;
  private boolean paused;

  FailureDetector(long graceMillis, Map<String, Long> silentMillis) {
    this.graceMillis = graceMillis;
    this.silentMillis = silentMillis;
  }

  void observe(ClusterTopology topology, Round round, long elapsedMillis) {
    Set<String> holders = round.holders(topology);
    // Those that are given up already, by an operator or by the grace time, are no news.
    List<String> expected =
        topology.nodes().stream()
            .filter(
                node ->
                    node.state() == Member.State.ACTIVE && node.origin() != Member.Origin.DROPPED)
            .map(Member::name)
            .filter(node -> !round.isSilent(node) || (holders.contains(node) && !isDead(node)))
            .toList();
    paused =
        expected.stream().filter(round::isSilent).count() > Math.max(1, expected.size() / MANY);
    var next = new TreeMap<String, Long>();
    for (Member node : topology.nodes()) {
      if (node.state() != Member.State.REMOVED && round.isSilent(node.name())) {
        long before = silentMillis.getOrDefault(node.name(), 0L);
        next.put(node.name(), paused ? before : Math.min(graceMillis, before + elapsedMillis));
      }
    }
    silentMillis = next;
  }

  boolean isDead(String node) {
    return outlook(Map.of(), Outlook.Restarts.NONE, Set.of()).isDead(node);
  }

  boolean isPaused() {
    return paused;
  }

  Outlook outlook(
      Map<Integer, Outlook.Obstacle> blocked, Outlook.Restarts restarts, Set<String> emptied) {
    return new Outlook(graceMillis, silentMillis, paused, blocked, restarts, emptied);
  }
}
