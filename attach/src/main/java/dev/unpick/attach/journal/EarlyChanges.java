package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Triggers fire when a statement ends, so what an application's trigger does to a row can be
 * captured before the statement's own change. This holds such a row's changes until that one comes.
 */
final class EarlyChanges {
  private record Change(Edit edit, Inbox.Entry entry) {}

  /** One row's changes as they were captured, and the places of those that they wait for. */
  private record Row(List<Change> changes, Set<String> awaited) {}

  private final Map<String, String> predecessors;
  private final Arrivals next;
  private final Map<RowName, Row> held = new LinkedHashMap<>();
  private long bytes;

  /** It goes by the {@linkplain Inbox#latePredecessors predecessors}. */
  EarlyChanges(Map<String, String> predecessors, Arrivals next) {
    this.predecessors = predecessors;
    this.next = next;
  }

  void take(Edit edit, Inbox.Entry entry) throws SQLException {
    String predecessor = edit.before() == null ? null : predecessors.get(entry.place());
    if (predecessor == null && (held.isEmpty() || !held.containsKey(edit.row()))) {
      next.take(edit, entry);
      return;
    }
    Row row = held.computeIfAbsent(edit.row(), _ -> new Row(new ArrayList<>(), new HashSet<>()));
    row.changes.add(new Change(edit, entry));
    bytes += edit.heapBytes();
    if (edit.after() != null) {
      row.awaited.remove(entry.place());
    }
    if (predecessor != null) {
      row.awaited.add(predecessor);
    }
    if (row.awaited.isEmpty()) {
      held.remove(edit.row());
      release(row.changes);
    } else if (bytes > Arrivals.MOST_BYTES) {
      releaseAll();
    }
  }

  void releaseAll() throws SQLException {
    for (Row row : held.values()) {
      release(row.changes);
    }
    held.clear();
  }

  /** Each goes after the one that made its tuple, and otherwise as it was captured. */
  private void release(List<Change> changes) throws SQLException {
    var makers = new HashMap<String, Change>();
    changes.stream()
        .filter(it -> it.edit.after() != null)
        .forEach(it -> makers.put(it.entry.newTuple(), it));
    Set<Change> placed = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Change change : changes) {
      var chain = new ArrayDeque<Change>();
      for (Change link = change; link != null && placed.add(link); link = makerOf(link, makers)) {
        chain.addFirst(link);
      }
      for (Change link : chain) {
        bytes -= link.edit.heapBytes();
        next.take(link.edit, link.entry);
      }
    }
  }

  /** A rewrite of the table uses tuples again, so the values must fit too. */
  private static @Nullable Change makerOf(Change change, Map<String, Change> makers) {
    Image old = change.edit.before();
    Change maker = makers.get(change.entry.oldTuple());
    return maker != null && change.edit.layout().agree(maker.edit.after(), old) ? maker : null;
  }
}
