package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Spans;
import dev.unpick.attach.journal.Spans.Spot;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the keys that erased rows have left to other rows. Unpick knows a row by its key alone, and
 * has to keep the cells under those, or no repair would reach what is derived from them.
 */
final class Heirs {
  private final Spans erased;
  private final Set<Long> cancelled;

  /** The commits that have inserted other rows since. Even a deleted one may come back. */
  private final Map<RowName, List<Long>> arrivals = new HashMap<>();

  /** The slots in which each key has had an erased row's values. */
  private final Map<RowName, Set<Integer>> filled = new HashMap<>();

  private Heirs(Spans erased, Set<Long> cancelled) {
    this.erased = erased;
    this.cancelled = cancelled;
  }

  /** Call it before the rows are stripped. Returns the numbers of the heirs' inserts. */
  static Map<RowName, List<Long>> of(Spans erased, Journal journal, long through)
      throws SQLException {
    var heirs = new Heirs(erased, journal.cancelled());
    journal.scan(0, through, erased.keys(), heirs::take);
    return heirs.arrivals;
  }

  private void take(Commit commit) {
    boolean stands = !commit.isUndo() && !cancelled.contains(commit.number());
    for (int index = 0; index < commit.edits().size(); index++) {
      Edit edit = commit.edits().get(index);
      RowName key = edit.row();
      if (!erased.keys().contains(key)) {
        continue;
      }
      var slots = Set.copyOf(edit.layout().columns().stream().map(Layout.Column::slot).toList());
      if ((edit.before() != null && erased.has(key, Spot.before(commit, index)))
          || (edit.after() != null && erased.has(key, Spot.after(commit, index)))) {
        arrivals.remove(key);
        filled.computeIfAbsent(key, _ -> new HashSet<>()).addAll(slots);

      } else if (stands
          && edit.before() == null
          // Nothing overwrites a column that has been dropped.
          && slots.containsAll(filled.getOrDefault(key, Set.of()))) {
        arrivals.computeIfAbsent(key, _ -> new ArrayList<>()).add(commit.number());
      }
    }
  }
}
