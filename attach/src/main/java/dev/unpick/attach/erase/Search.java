package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the rows in the journal that an erasure would have deleted, had they still been there. It
 * reads backwards, since a row's former keys and its dead children lie before its own delete.
 */
final class Search {
  /** Where an edit is in the journal. */
  private record Spot(long number, int index) {
    boolean isBefore(Spot other) {
      return number < other.number || (number == other.number && index < other.index);
    }
  }

  /**
   * A row that an undo deleted as it brought a found row back, and any such key that it had next.
   */
  private record Detour(Spot deleted, Edit edit, List<Detour> later) {}

  private final Journal journal;
  private final List<Cascade> cascades;
  private final List<Match> matches;
  private final Predicate<Commit> isOwn;

  /** Rows that an undo has brought back since, and that nothing has deleted as the erased key's. */
  private final Set<RowName> restored = new HashSet<>();

  /** Each row that has been found, with the edit that ended it. */
  private final Map<RowName, Spot> found = new HashMap<>();

  /** The keys that found rows have at the place that has been reached. */
  private final Set<RowName> held = new HashSet<>();

  private final Map<RowName, Detour> detours = new HashMap<>();

  /**
   * In this transaction, the {@linkplain FormerKeys#hashOf hashes} of keys that found rows have
   * left.
   */
  private final Set<Long> left = new HashSet<>();

  /** The same for the rows of detours. */
  private final Map<Long, Detour> leftForDetour = new HashMap<>();

  private boolean grown;

  /** The predicate tells the erasure's own commits. */
  Search(Journal journal, List<Match> named, List<Cascade> cascades, Predicate<Commit> isOwn) {
    this.journal = journal;
    this.cascades = cascades;
    this.isOwn = isOwn;
    matches = new ArrayList<>(named);
    cascades.forEach(it -> matches.add(it.children()));
  }

  /** It leaves out each key that another row has taken since. */
  Set<RowName> through(long last) throws SQLException {
    for (int known = -1; known < restored.size(); ) {
      known = restored.size();
      List.of(found.keySet(), held, detours.keySet()).forEach(Set::clear);
      cascades.forEach(it -> it.children().values.clear());
      readBack(last);
      journal.scan(0, last, Set.copyOf(found.keySet()), this::dropThoseThatWentOn);
    }
    return found.keySet();
  }

  private void readBack(long last) throws SQLException {
    long end = last;
    for (List<Commit> page = journal.upTo(last);
        !page.isEmpty();
        page = journal.upTo(page.getLast().number() - 1)) {
      learn(page);
      for (Commit commit : page) {
        end = commit.last() ? commit.number() : end;
        take(commit);
        if (commit.part() == 0 && grown) {
          // A cascade's deletes come after their parent's.
          while (grown) {
            grown = false;
            readAgain(commit, end);
          }
          learn(page);
        }
        if (commit.part() == 0) {
          left.clear();
          leftForDetour.clear();
        }
      }
    }
  }

  private void readAgain(Commit first, long end) throws SQLException {
    for (long next = end; next >= first.number(); ) {
      List<Commit> page = next == first.number() ? List.of(first) : journal.upTo(next);
      learn(page);
      page.stream().filter(it -> it.number() >= first.number()).forEach(this::take);
      next = page.getLast().number() - 1;
    }
  }

  private void learn(List<Commit> commits) throws SQLException {
    for (Match match : matches) {
      match.learn(journal.sql(), commits);
    }
  }

  private void take(Commit commit) {
    List<Edit> edits = commit.edits();
    for (int index = edits.size() - 1; index >= 0; index--) {
      Edit edit = edits.get(index);
      var spot = new Spot(commit.number(), index);
      if (edit.after() == null) {
        takeDelete(commit, edit, spot);
      } else if (isLeftBehind(edit)) {
        found.putIfAbsent(edit.row(), spot);
        held.add(edit.row());
      }
      if (edit.before() == null && !(held.isEmpty() && detours.isEmpty())) {
        takeInsert(commit, edit);
      }
    }
    for (Edit row : commit.seen()) {
      if (isLeftBehind(row)) {
        found.putIfAbsent(row.row(), new Spot(commit.number(), edits.size()));
      }
    }
  }

  private boolean isLeftBehind(Edit edit) {
    Layout layout = edit.layout();
    return matches.stream()
        .anyMatch(it -> it.columns.hasEnded(layout) && it.has(layout, edit.after()));
  }

  private void takeDelete(Commit commit, Edit edit, Spot spot) {
    Detour next = leftForDetour.isEmpty() ? null : leftForDetour.get(FormerKeys.hashOf(edit.row()));
    if (isOwn.test(commit)
        || (!left.isEmpty() && left.contains(FormerKeys.hashOf(edit.row())))
        || matches.stream().anyMatch(it -> it.has(edit.layout(), edit.before()))
        || (next != null && held.contains(edit.row()))) {
      find(new Detour(spot, edit, next == null ? List.of() : List.of(next)));
    } else if (next != null) {
      detours.put(edit.row(), new Detour(spot, edit, List.of(next)));
    }
  }

  private void takeInsert(Commit commit, Edit edit) {
    RowName row = edit.row();
    if (commit.isUndo()) {
      if (held.contains(row) || detours.containsKey(row)) {
        noteDetours(commit, row.table());
      }
      return;
    }
    Detour detour = detours.remove(row);
    boolean isFound = held.remove(row);
    long former = isFound || detour != null ? FormerKeys.of(commit, edit) : 0;
    if (former != 0 && isFound) {
      grown |= left.add(former);
    } else if (former != 0) {
      leftForDetour.put(former, detour);
    }
  }

  /** If the undo took back a change of key, a reinstatement would bring the row under the other. */
  private void noteDetours(Commit undo, long table) {
    for (int index = 0; index < undo.edits().size(); index++) {
      Edit edit = undo.edits().get(index);
      if (edit.after() == null && edit.layout().generation() == table) {
        detours.putIfAbsent(
            edit.row(), new Detour(new Spot(undo.number(), index), edit, List.of()));
      }
    }
  }

  private void find(Detour row) {
    Edit delete = row.edit;
    if (restored.contains(delete.row())) {
      return;
    }
    found.putIfAbsent(delete.row(), row.deleted);
    held.add(delete.row());
    for (Cascade cascade : cascades) {
      List<String> referred = cascade.parent().values(delete.layout(), delete.before());
      grown |= !referred.isEmpty() && cascade.children().values.add(referred);
    }
    row.later.forEach(this::find);
  }

  private void dropThoseThatWentOn(Commit commit) {
    for (int index = 0; index < commit.edits().size(); index++) {
      RowName row = commit.edits().get(index).row();
      if (found.containsKey(row)
          && requireNonNull(found.get(row)).isBefore(new Spot(commit.number(), index))) {
        found.remove(row);
        if (commit.isUndo()) {
          restored.add(row);
        }
      }
    }
  }
}
