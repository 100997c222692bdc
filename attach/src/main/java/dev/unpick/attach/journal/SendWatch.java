package dev.unpick.attach.journal;

import dev.unpick.model.attach.Sending.Obstacle;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows one transaction's entries, and finds the {@link NetInserts} that cannot be trusted. */
final class SendWatch {
  private final Map<Long, Unsent> unsent = new TreeMap<>();
  private boolean isAdapters;

  /** An undo sends nothing, nor does its moving of rows to other partitions. */
  void undoing() {
    isAdapters = true;
  }

  /** Whether a change of a row sends that row. */
  boolean sends(Layout table, Inbox.Entry entry, Layouts layouts) {
    if (isAdapters || !table.isSent() || entry.outcome() == NetInserts.Outcome.NONE) {
      return false;
    }
    Layout left = entry.followsDeleteIn() == 0 ? null : layouts.current(entry.followsDeleteIn());
    if (entry.outcome() == NetInserts.Outcome.REWRITTEN) {
      note(table, Obstacle.REWRITTEN);
    } else if (left != null && left.isSent() && areOfOneTable(left, table)) {
      note(table, Obstacle.MOVED);
    } else {
      return true;
    }
    return false;
  }

  private static boolean areOfOneTable(Layout one, Layout other) {
    return one.ancestors().stream()
        .anyMatch(
            above -> other.ancestors().stream().anyMatch(it -> it.name().equals(above.name())));
  }

  void note(Layout table, Obstacle why) {
    unsent.putIfAbsent(table.id(), new Unsent(table, why));
  }

  List<Unsent> unsent() {
    return List.copyOf(unsent.values());
  }
}
