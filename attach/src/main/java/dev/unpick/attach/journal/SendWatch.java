package dev.unpick.attach.journal;

import dev.unpick.model.attach.Sending.Obstacle;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Follows one transaction's entries, and finds the {@link NetInserts} that cannot be trusted. */
final class SendWatch {
  /** Deletes in the partitions of one table, by a trigger or by the statement itself. */
  private record Departure(String table, boolean byTrigger) {}

  private final Map<Long, Unsent> unsent = new TreeMap<>();

  /** The partition of the last delete of a sent row, until an insert has followed. */
  private final Map<Departure, Long> departures = new HashMap<>();

  /** The partitions in which a row that may have moved there is changed again. */
  private final Set<Long> untraced = new HashSet<>();

  private boolean isAdapters;

  /** An undo sends nothing, nor does its moving of rows to other partitions. */
  void undoing() {
    isAdapters = true;
  }

  /** Takes each change of a row in turn, and returns whether it sends that. */
  boolean sends(Layout table, Inbox.Entry entry) {
    boolean mayHaveMoved = mayHaveMoved(table, entry);
    if (isAdapters || !table.isSent()) {
      return false;
    }
    if (entry.outcome() == NetInserts.Outcome.NONE) {
      if (mayHaveMoved) {
        untraced.add(table.rel());
      }
      return false;
    }
    if (entry.outcome() == NetInserts.Outcome.REWRITTEN) {
      note(table, Obstacle.REWRITTEN);
    } else if (mayHaveMoved || untraced.contains(table.rel())) {
      note(table, Obstacle.MOVED);
    } else {
      return true;
    }
    return false;
  }

  /**
   * PostgreSQL shows an update that moves a row as a delete and then an insert. The application's
   * triggers can write anything between the two.
   */
  private boolean mayHaveMoved(Layout table, Inbox.Entry entry) {
    boolean moved = false;
    for (Layout.Ancestor above : table.ancestors()) {
      var departure = new Departure(above.name(), entry.byTrigger());
      if (entry.oldTuple().isEmpty()) {
        Long left = departures.remove(departure);
        moved |= left != null && left != table.rel();
      } else if (entry.newTuple().isEmpty() && table.isSent()) {
        departures.put(departure, table.rel());
      }
    }
    return moved;
  }

  void note(Layout table, Obstacle why) {
    unsent.putIfAbsent(table.id(), new Unsent(table, why));
  }

  List<Unsent> unsent() {
    return List.copyOf(unsent.values());
  }
}
