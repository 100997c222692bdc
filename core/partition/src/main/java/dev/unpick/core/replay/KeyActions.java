package dev.unpick.core.replay;

import dev.unpick.core.history.Rows;
import dev.unpick.core.history.Terms;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/** Loads the actions of one key that can decide which of its drafts are held. */
final class KeyActions {
  private final KeyView view;
  private final Exposure exposure;
  private final Quota quota;
  private final NavigableMap<Position, Revised> found = new TreeMap<>();

  /** The rows whose direct edits matter, and those of them that are yet to be searched. */
  private final Set<RowRef> edited = new HashSet<>();

  private final Queue<RowRef> unsearched = new ArrayDeque<>();
  private boolean uncertain;

  KeyActions(KeyView view, Exposure exposure, Quota quota) {
    this.view = view;
    this.exposure = exposure;
    this.quota = quota;
  }

  /** Each with its draft on top. */
  NavigableMap<Position, Revised> found() {
    return found;
  }

  void load(Position position) {
    Revised action = found.containsKey(position) ? null : view.drafted(position);
    if (action != null && action.action().key().equals(view.draft.key)) {
      found.put(position, action);
      quota.spend(action.current().outputChars());
      matter(HeldCells.readBy(action.current().reads()));
    }
  }

  /** It has to be known whether some cells are held. */
  void matter(Map<RowRef, Long> rows) {
    rows.forEach(
        (row, cells) -> {
          uncertain |= (cells & exposure.uncertain(row.table())) != 0;
          if ((cells & exposure.edited(row.table())) != 0) {
            search(row);
          }
        });
  }

  /** Loads the others up to a position, and returns true, unless that is needless or too much. */
  boolean loadOthers(Position last) {
    if (!uncertain) {
      return false;
    }
    for (long term : Terms.ofKey(view.draft.key, view.setting.schema())) {
      loadAll(term, Cells.ALL, last);
    }
    for (RowRef row; !quota.isSpent() && (row = unsearched.poll()) != null; ) {
      if (Terms.isRange(row)) {
        searchRowsOf(row);
      } else {
        loadAll(Terms.row(row), Terms.writes(exposure.edited(row.table())), last);
      }
    }
    return !quota.isSpent();
  }

  /**
   * No term finds the edits that insert and delete under a key, so each of its rows is searched.
   */
  private void searchRowsOf(RowRef range) {
    int table = range.table();
    if (!view.setting.schema().isScannable(table)) {
      return;
    }
    String key = view.draft.key;
    String end = key + (char) ('/' + 1);
    search(new RowRef(table, key));
    for (String from = key + '/'; from.compareTo(end) < 0 && !quota.isSpent(); ) {
      Rows.Candidates page = view.history().pastKeys(table, from, end, quota.itemsLeft());
      for (String each : page.keys()) {
        search(new RowRef(table, each));
        quota.spend(each.length());
      }
      from = page.until();
    }
  }

  private void search(RowRef row) {
    if (edited.add(row)) {
      unsearched.add(row);
    }
  }

  private void loadAll(long term, long mask, Position last) {
    Position at = view.history().ceiling(term, mask, exposure.floor());
    for (; at != null && !last.isBefore(at) && !quota.isSpent(); ) {
      load(at);
      at = view.history().next(term, mask, at);
    }
  }
}
