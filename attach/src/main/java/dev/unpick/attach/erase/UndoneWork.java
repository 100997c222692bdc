package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Spans;
import dev.unpick.attach.journal.Spans.Spot;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows erased rows through the work that is undone, which a reinstatement could bring back. That
 * work may have moved them, given them children, or put other rows under their keys for a time.
 */
final class UndoneWork {
  private final Sought sought;

  /** Where the erased rows are if only the work that stands is counted. */
  private final Spans standing;

  /** The undone inserts that are known to be of erased rows. */
  private final Set<Spot> arrivals;

  private final Set<Long> cancelled;
  private final long lastUndo;
  private final Spans found = new Spans();

  /** The keys under which the database had an erased row at the place reached, and since when. */
  private final Map<RowName, Spot> held = new HashMap<>();

  /** What each erased row was when it last left a key. */
  private final Map<RowName, Image> departed = new HashMap<>();

  /** The hashes of the keys that erased rows have left in this transaction. */
  private final Set<Long> keysLeft = new HashSet<>();

  private @Nullable Edit previous;

  /** What is sought must be as at the journal's start. */
  UndoneWork(
      Sought sought, Spans standing, Set<Spot> arrivals, Set<Long> cancelled, long lastUndo) {
    this.arrivals = arrivals;
    this.lastUndo = lastUndo;
    this.sought = sought;
    this.standing = standing;
    this.cancelled = cancelled;
    standing.keys().stream()
        .filter(key -> standing.has(key, Spot.FIRST))
        .forEach(key -> held.put(key, Spot.FIRST));
  }

  Spans follow(Journal journal, long last) throws SQLException {
    journal.scan(0, last, null, this::take);
    // Any other is alive, and so not the erased key's.
    held.keySet().removeIf(key -> !standing.has(key, Spot.LAST));
    held.forEach((key, since) -> found.add(key, since, Spot.LAST));
    return found;
  }

  private void take(Commit commit) throws SQLException {
    if (commit.part() == 0) {
      keysLeft.clear();
      previous = null;
    }
    if (cancelled.contains(commit.number())) {
      sought.learn(List.of(commit));
    }
    long[] formerKeys = FormerKeys.in(commit, previous);
    for (int index = 0; index < formerKeys.length; index++) {
      Edit edit = commit.edits().get(index);
      RowName key = edit.row();
      boolean was = held.containsKey(key);
      boolean is = isErasedAfter(commit, index, formerKeys[index]);
      if (was) {
        sought.referredIn(edit.layout(), edit.before()).forEach(Sought.Referred::drop);
      }
      if (is) {
        sought.referredIn(edit.layout(), edit.after()).forEach(Sought.Referred::seek);
        held.putIfAbsent(key, Spot.after(commit, index));
      } else if (was) {
        found.add(key, requireNonNull(held.remove(key)), Spot.before(commit, index));
      }
      if (was && edit.before() != null && (edit.after() == null || !is)) {
        if (commit.number() < lastUndo) {
          departed.put(key, edit.before().abridged());
        }
        keysLeft.add(FormerKeys.hashOf(key));
      } else if (edit.after() == null) {
        keysLeft.remove(FormerKeys.hashOf(key));
      }
      previous = edit;
    }
  }

  /**
   * Whether an edit leaves its key to an erased row, or after a delete, to whichever comes next.
   */
  private boolean isErasedAfter(Commit commit, int index, long formerKey) {
    Edit edit = commit.edits().get(index);
    RowName key = edit.row();
    boolean asItStands = standing.has(key, Spot.after(commit, index));
    if (!edit.layout().hasKey()) {
      return asItStands;
    }
    if (commit.isUndo()) {
      // One that a reinstatement has since taken back brought a row as it had left.
      return edit.after() != null
          && (asItStands || edit.layout().agree(edit.after(), departed.get(key)));
    }
    if (edit.isUpdate()) {
      return held.containsKey(key);
    }
    boolean stands = !cancelled.contains(commit.number());
    if (edit.after() == null) {
      return stands && asItStands;
    }
    return held.containsKey(key)
        || keysLeft.contains(formerKey)
        || arrivals.contains(Spot.after(commit, index))
        || (stands ? asItStands : formerKey == 0 && sought.has(edit.layout(), edit.after()));
  }
}
