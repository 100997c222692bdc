package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Triggers fire when a statement ends, so what an application's trigger does to a row can be
 * captured before the statement's own change. This holds such a row's changes until that one comes.
 */
final class EarlyChanges {
  private record Change(Edit edit, Inbox.Entry entry) {}

  private final Map<String, String> predecessors;
  private final Arrivals next;
  private final Map<RowName, Deque<Change>> held = new LinkedHashMap<>();
  private long bytes;

  /** It uses up the {@linkplain Inbox#latePredecessors predecessors}. */
  EarlyChanges(Map<String, String> predecessors, Arrivals next) {
    this.predecessors = predecessors;
    this.next = next;
  }

  void take(Edit edit, Inbox.Entry entry) throws SQLException {
    var change = new Change(edit, entry);
    if (held.isEmpty() && !isEarly(change)) {
      next.take(edit, entry);
      return;
    }
    Deque<Change> ofRow = held.computeIfAbsent(edit.row(), _ -> new ArrayDeque<>(2));
    bytes += edit.heapBytes();
    if (!ofRow.isEmpty() && precedes(change, ofRow.getFirst())) {
      predecessors.remove(ofRow.getFirst().entry.place());
      ofRow.addFirst(change);
    } else {
      ofRow.addLast(change);
    }
    if (!isEarly(ofRow.getFirst())) {
      goOn(ofRow);
    } else if (bytes > Arrivals.MOST_BYTES) {
      releaseAll();
    }
  }

  /** Those behind the first may be early too. */
  private void goOn(Deque<Change> ofRow) throws SQLException {
    bytes -= ofRow.stream().mapToLong(it -> it.edit.heapBytes()).sum();
    Change first = ofRow.removeFirst();
    held.remove(first.edit.row());
    next.take(first.edit, first.entry);
    for (Change later : ofRow) {
      take(later.edit, later.entry);
    }
  }

  private boolean isEarly(Change change) {
    return change.edit.before() != null && predecessors.containsKey(change.entry.place());
  }

  /** A rewrite of the table uses tuples again, so the values must fit too. */
  private boolean precedes(Change one, Change other) {
    return one.entry.place().equals(predecessors.get(other.entry.place()))
        && one.edit.layout().agree(one.edit.after(), other.edit.before());
  }

  void releaseAll() throws SQLException {
    for (Deque<Change> ofRow : held.values()) {
      for (Change change : ofRow) {
        next.take(change.edit, change.entry);
      }
    }
    held.clear();
    bytes = 0;
  }
}
