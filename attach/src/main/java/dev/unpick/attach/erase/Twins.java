package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.undo.KnownCells;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that an undo has left under two keys: it took a change of key back, though work
 * that stands had moved the row on. Only a person can say whether the two are still one customer's.
 */
final class Twins {
  /** The delete by which a row left its first key, and the insert that gave it the second. */
  record Pair(Edit first, Edit second) {}

  private final Set<Long> cancelled;
  private final Predicate<Edit> concerns;

  /** By the hash of a key that an undone move has led to, the delete with which that began. */
  private final Map<Long, Edit> origins = new HashMap<>();

  /** The same for the keys that rows have left in this transaction. */
  private final Map<Long, Edit> leaving = new HashMap<>();

  /** By the second key. */
  private final Map<RowName, Pair> pairs = new HashMap<>();

  /** The second keys of each first one. */
  private final Map<RowName, List<RowName>> seconds = new HashMap<>();

  private @Nullable Edit previous;

  private Twins(Set<Long> cancelled, Predicate<Edit> concerns) {
    this.cancelled = cancelled;
    this.concerns = concerns;
  }

  /** Adds both rows of each pair to some cells. */
  static List<Pair> find(Journal journal, long last, Sought sought, KnownCells rows)
      throws SQLException {
    var twins =
        new Twins(journal.cancelled(), it -> it.layout().hasKey() && sought.covers(it.layout()));
    if (!twins.cancelled.isEmpty()) {
      journal.scan(Collections.min(twins.cancelled), last, null, twins::take);
    }
    for (Pair pair : twins.pairs.values()) {
      rows.add(pair.first.layout(), requireNonNull(pair.first.before()), List.of());
      rows.add(pair.second.layout(), requireNonNull(pair.second.after()), List.of());
    }
    return List.copyOf(twins.pairs.values());
  }

  private void take(Commit commit) {
    if (commit.isUndo()) {
      return;
    }
    if (commit.part() == 0) {
      leaving.clear();
      previous = null;
    }
    boolean stands = !cancelled.contains(commit.number());
    long[] formerKeys = FormerKeys.in(commit, previous);
    for (int index = 0; index < formerKeys.length; index++) {
      Edit edit = commit.edits().get(index);
      previous = edit;
      if (edit.isUpdate() || !concerns.test(edit)) {
        continue;
      }
      long key = FormerKeys.hashOf(edit.row());
      Edit origin = edit.after() == null ? origins.remove(key) : leaving.remove(formerKeys[index]);
      if (edit.after() != null) {
        arrive(edit, origin, stands);
      } else if (origin != null || !stands) {
        leaving.put(key, origin != null ? origin : edit);
      }
    }
  }

  private void arrive(Edit insert, @Nullable Edit origin, boolean stands) {
    RowName key = insert.row();
    if (stands) {
      pairs.remove(key);
      requireNonNullElse(seconds.remove(key), List.<RowName>of()).forEach(pairs::remove);
    }
    if (origin != null) {
      origins.put(FormerKeys.hashOf(key), origin);
      if (stands && !origin.row().equals(key)) {
        pairs.put(key, new Pair(origin, insert));
        seconds.computeIfAbsent(origin.row(), _ -> new ArrayList<>(1)).add(key);
      }
    }
  }
}
