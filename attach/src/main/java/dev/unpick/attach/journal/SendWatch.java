package dev.unpick.attach.journal;

import dev.unpick.model.attach.Sending.Obstacle;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows one transaction's entries, and finds where its {@link NetInserts} cannot be trusted. */
final class SendWatch {
  private final Map<Long, Unsent> unsent = new TreeMap<>();
  private final Set<Long> insertedIn = new HashSet<>();
  private final Set<Long> rewritten = new HashSet<>();

  /** By table, why its new rows can no longer be told from its old ones. */
  private final Map<Long, Obstacle> untraced = new HashMap<>();

  private @Nullable Layout justDeletedFrom;
  private boolean isAdapters;

  /** An undo sends nothing, nor does its moving of rows to other partitions. */
  void undoing() {
    isAdapters = true;
  }

  /** Every row of the table is about to get another tuple. */
  void rewriting(long rel) {
    if (insertedIn.contains(rel)) {
      rewritten.add(rel);
    }
  }

  /** Takes each change of a row in turn, and returns whether it sends that. */
  boolean sends(Layout table, Inbox.Entry entry) {
    Layout left = justDeletedFrom;
    boolean inserts = entry.oldTuple().isEmpty();
    justDeletedFrom = entry.newTuple().isEmpty() && table.isSent() ? table : null;
    if (isAdapters || !table.isSent()) {
      return false;
    }
    if (inserts) {
      insertedIn.add(table.rel());
      // PostgreSQL shows an update that moves a row as a delete and then an insert.
      if (left != null && left.rel() != table.rel() && areSiblings(left, table)) {
        untraced.put(table.rel(), Obstacle.MOVED);
      }
    } else if (rewritten.contains(table.rel())) {
      untraced.put(table.rel(), Obstacle.REWRITTEN);
    }
    Obstacle doubt = untraced.get(table.rel());
    if (doubt != null) {
      unsent.putIfAbsent(table.id(), new Unsent(table, doubt));
    }
    return entry.sends() && doubt == null;
  }

  private static boolean areSiblings(Layout one, Layout other) {
    List<String> above = one.ancestors().stream().map(Layout.Ancestor::name).toList();
    return other.ancestors().stream().anyMatch(it -> above.contains(it.name()));
  }

  void couldNotRead(Layout table) {
    unsent.putIfAbsent(table.id(), new Unsent(table, Obstacle.UNREADABLE));
  }

  List<Unsent> unsent() {
    return List.copyOf(unsent.values());
  }
}
