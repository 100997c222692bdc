package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.undo.KnownCells;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the children that an undo has put back under a key which has since passed to another row.
 * They are not that row's, but the database would delete them with it.
 */
final class Strays {
  /** A value by which a parent has children. */
  private record Parent(ForeignKey key, List<String> value) {}

  private final List<Match> named;
  private final List<ForeignKey> foreignKeys;
  private final Set<Long> cancelled;

  /** The hash of each value whose parent has left it, and may be somebody else. */
  private final Set<Integer> vacated = new HashSet<>();

  /**
   * The values of named rows that this transaction has deleted, or moved, by their keys' hashes.
   */
  private final Map<Long, List<Parent>> namedLeavers = new HashMap<>();

  /** For each value that another row has then taken, the last commit that did so. */
  private final Map<Parent, Long> taken = new HashMap<>();

  private @Nullable Edit previous;

  private Strays(List<Match> named, List<ForeignKey> foreignKeys, Set<Long> cancelled) {
    this.named = named;
    this.foreignKeys = foreignKeys;
    this.cancelled = cancelled;
  }

  /** Returns the references that they were given back. */
  static KnownCells find(
      Journal journal, long last, List<Match> named, List<ForeignKey> foreignKeys)
      throws SQLException {
    var strays = new Strays(named, foreignKeys, journal.cancelled());
    var found = new KnownCells();
    if (!strays.cancelled.isEmpty() && !foreignKeys.isEmpty()) {
      long first = Collections.min(strays.cancelled);
      journal.scan(first, last, null, strays::findHandovers);
      if (!strays.taken.isEmpty()) {
        journal.scan(first, last, null, commit -> strays.findChildren(commit, found));
      }
    }
    return found;
  }

  private void findHandovers(Commit commit) {
    if (commit.isUndo()) {
      return;
    }
    if (commit.part() == 0) {
      namedLeavers.clear();
      previous = null;
    }
    long[] formerKeys = FormerKeys.in(commit, previous);
    for (int index = 0; index < formerKeys.length; index++) {
      Edit edit = commit.edits().get(index);
      previous = edit;
      if (edit.after() == null) {
        leave(edit);
      } else if (edit.before() == null) {
        // A row that was deleted with one of the keys is erased too, but not one that moved on.
        namedLeavers.getOrDefault(formerKeys[index], List.of()).forEach(this::vacate);
        for (Parent parent : parentsIn(edit)) {
          if (!cancelled.contains(commit.number()) && vacated.contains(parent.hashCode())) {
            taken.put(parent, commit.number());
          }
        }
      }
    }
  }

  private void leave(Edit delete) {
    if (named.stream().anyMatch(it -> it.has(delete.layout(), delete.before()))) {
      namedLeavers.put(FormerKeys.hashOf(delete.row()), parentsIn(delete));
    } else {
      parentsIn(delete).forEach(this::vacate);
    }
  }

  private void vacate(Parent parent) {
    vacated.add(parent.hashCode());
  }

  private List<Parent> parentsIn(Edit edit) {
    return foreignKeys.stream()
        .map(it -> new Parent(it, it.parent().values(edit.layout(), edit.images().getFirst())))
        .filter(it -> !it.value.isEmpty())
        .toList();
  }

  private void findChildren(Commit commit, KnownCells found) {
    for (Edit edit : cancelled.contains(commit.number()) ? commit.edits() : List.<Edit>of()) {
      for (ForeignKey key : edit.layout().hasKey() ? foreignKeys : List.<ForeignKey>of()) {
        Columns columns = key.children().columns;
        List<String> value = columns.values(edit.layout(), edit.before());
        if (taken.getOrDefault(new Parent(key, value), 0L) > commit.number()
            && !value.equals(columns.values(edit.layout(), edit.after()))) {
          found.add(edit.layout(), requireNonNull(edit.before()), columns.in(edit.layout()));
        }
      }
    }
  }
}
