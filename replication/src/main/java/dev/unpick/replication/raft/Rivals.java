package dev.unpick.replication.raft;

import dev.unpick.replication.Census;
import dev.unpick.replication.Fork;
import dev.unpick.replication.LogHistory;
import dev.unpick.replication.LogStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The other histories of its group that a leader has been shown in its present term. A follower may
 * lag, and would take entries that it has yet to get for a rival's own.
 */
final class Rivals {
  private record Shown(LogStatus status, LogHistory history) {}

  private final Map<String, Shown> shown = new TreeMap<>();

  /** Nodes that contest another group. The choice is one for all groups. */
  private final Set<String> contestants = new TreeSet<>();

  private boolean hasNews;

  void show(LogStatus status, LogHistory history) {
    shown.put(status.node(), new Shown(status, history));
    hasNews = true;
  }

  /** The node has no other history any more, or an operator has chosen against it. */
  void forget(String node) {
    shown.remove(node);
    contestants.remove(node);
  }

  void contestsAnotherGroup(String node) {
    contestants.add(node);
  }

  void clear() {
    shown.clear();
    contestants.clear();
    hasNews = false;
  }

  boolean hasNews() {
    return hasNews;
  }

  /** The nodes whose history an operator may yet prefer for the writes that it has, or none. */
  List<String> contesting(LogStatus own, LogHistory ownHistory) {
    hasNews = false;
    var fork = new Fork(new Census(), new HashMap<>(Map.of(own.node(), ownHistory)));
    fork.census().add(own);
    shown.forEach(
        (node, rival) -> {
          fork.census().add(rival.status);
          fork.histories().put(node, rival.history);
        });
    return fork.isContested() || shown.keySet().stream().anyMatch(contestants::contains)
        ? List.copyOf(shown.keySet())
        : List.of();
  }
}
