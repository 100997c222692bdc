package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Spans;
import dev.unpick.attach.journal.Spans.Spot;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in the journal that an erasure has deleted, or would have if they had still been
 * there. It reads backwards, since a row's former keys and dead children lie before its own delete.
 * So it meets the end of each row's stay under a key first, and its start last.
 */
final class Search {
  /** One row's time under one key. */
  private static final class Stay {
    final RowName key;
    final Spot end;
    Spot start = Spot.FIRST;

    /** The later stays of the same row. */
    final List<Stay> later = new ArrayList<>(0);

    /** The values by which it has children. */
    List<Referred> referred = List.of();

    boolean erased;

    /** An undo deleted it with an erased value. It is erased unless it came from another key. */
    boolean suspect;

    Stay(RowName key, Spot end) {
      this.key = key;
      this.end = end;
    }
  }

  /** A stay that an undo began, by taking back a delete that is no earlier than a number. */
  private record Return(Stay stay, Image row, long reaches) {}

  private record Referred(Match children, List<String> value) {}

  private interface Reader {
    /** It gets the {@link FormerKeys} of the commit's edits too. */
    void read(Commit commit, long[] formerKeys);
  }

  private final Journal journal;
  private final List<Cascade> cascades;
  private final List<Match> matches;
  private final Predicate<Commit> isOwn;
  private final List<Stay> stays = new ArrayList<>();

  /** The stays that cover the place which has been reached. */
  private final Map<RowName, Stay> open = new HashMap<>();

  private final Map<RowName, Return> returns = new HashMap<>();

  /** Rows that an undo brought back with an erased value, and that went on to lose it. */
  private final Set<RowName> outlived = new HashSet<>();

  /** For each value that children are sought by, the end of the earliest stay that has it. */
  private final Map<Referred, Spot> referrers = new HashMap<>();

  // These are about the transaction that is being read. A key is its hash.
  private final Set<Long> keysLeft = new HashSet<>();
  private final Map<Long, Optional<Stay>> movedTo = new HashMap<>();
  private final Set<Long> tablesWithReturns = new HashSet<>();
  private final List<Stay> begun = new ArrayList<>();
  private boolean valuesChanged;

  /** The predicate tells the erasure's own commits. */
  Search(Journal journal, List<Match> named, List<Cascade> cascades, Predicate<Commit> isOwn) {
    this.journal = journal;
    this.cascades = cascades;
    this.isOwn = isOwn;
    matches = new ArrayList<>(named);
    cascades.forEach(it -> matches.add(it.children()));
  }

  Spans through(long last) throws SQLException {
    long next = last;
    for (List<Commit> page = journal.upTo(next); !page.isEmpty(); page = journal.upTo(next)) {
      learn(page);
      for (Commit commit : page) {
        if (commit.number() <= next) {
          next = commit.number() - commit.part() - 1;
          if (takeTransaction(commit)) {
            learn(page);
          }
        }
      }
    }
    open.values().stream().filter(it -> it.suspect).forEach(Search::erase);
    var spans = new Spans();
    stays.stream().filter(it -> it.erased).forEach(it -> spans.add(it.key, it.start, it.end));
    return spans;
  }

  /** Takes its last part. Returns whether other values are sought from now on. */
  private boolean takeTransaction(Commit last) throws SQLException {
    readBack(last, this::survey);
    boolean changed = false;
    // A cascade's deletes come after their parent's, so the parents are found first.
    for (valuesChanged = !cascades.isEmpty(); valuesChanged; changed |= valuesChanged) {
      valuesChanged = false;
      readBack(last, (commit, _) -> findParents(commit));
      if (valuesChanged) {
        learn(List.of(last));
      }
    }
    readBack(last, this::follow);
    begun.forEach(this::release);
    List.of(keysLeft, movedTo.keySet(), tablesWithReturns, begun).forEach(it -> it.clear());
    return changed || valuesChanged;
  }

  /** A transaction of several parts may not fit in memory, so those are fetched each time. */
  private void readBack(Commit last, Reader reader) throws SQLException {
    Commit commit = last;
    while (commit.part() > 0) {
      List<Commit> page = journal.upTo(commit.number() - 1);
      if (page.isEmpty()) {
        break;
      }
      learn(page);
      for (Commit earlier : page) {
        if (commit.part() > 0) {
          List<Edit> edits = earlier.edits();
          reader.read(commit, FormerKeys.in(commit, edits.isEmpty() ? null : edits.getLast()));
          commit = earlier;
        }
      }
    }
    reader.read(commit, FormerKeys.in(commit, null));
  }

  private void learn(List<Commit> commits) throws SQLException {
    for (Match match : matches) {
      match.learn(journal.sql(), commits);
    }
  }

  private void survey(Commit commit, long[] formerKeys) {
    for (int index = 0; index < formerKeys.length; index++) {
      Edit edit = commit.edits().get(index);
      if (formerKeys[index] != 0) {
        keysLeft.add(formerKeys[index]);
      } else if (commit.isUndo() && edit.before() == null && open.containsKey(edit.row())) {
        tablesWithReturns.add(edit.layout().generation());
      }
    }
  }

  private void findParents(Commit commit) {
    for (int index = 0; index < commit.edits().size(); index++) {
      Edit edit = commit.edits().get(index);
      if (edit.after() == null
          && !keysLeft.contains(FormerKeys.hashOf(edit.row()))
          && endsErased(commit, edit)) {
        refer(edit, new Spot(commit.number(), index));
      }
    }
  }

  private boolean endsErased(Commit commit, Edit delete) {
    return isOwn.test(commit)
        || (isSought(delete.layout(), delete.before()) && !outlived.contains(delete.row()));
  }

  private boolean isSought(Layout layout, @Nullable Image row) {
    return matches.stream().anyMatch(it -> it.has(layout, row));
  }

  private void follow(Commit commit, long[] formerKeys) {
    List<Edit> edits = commit.edits();
    commit.seen().forEach(row -> takeIfLeftBehind(row, new Spot(commit.number(), edits.size())));
    for (int index = edits.size() - 1; index >= 0; index--) {
      Edit edit = edits.get(index);
      var spot = new Spot(commit.number(), index);
      if (edit.after() == null) {
        takeDelete(commit, edit, spot);
        continue;
      }
      takeIfLeftBehind(edit, spot);
      if (edit.before() == null && commit.isUndo()) {
        takeReturn(edit, spot, commit.reaches());
      } else if (edit.before() == null) {
        takeInsert(edit, spot, formerKeys[index]);
      }
    }
  }

  /** No delete follows a row of a generation that has ended. */
  private void takeIfLeftBehind(Edit edit, Spot spot) {
    Layout layout = edit.layout();
    if (matches.stream().anyMatch(it -> it.columns.hasEnded(layout) && it.has(layout, edit.after()))
        && !open.containsKey(edit.row())) {
      stay(edit, spot).erased = true;
    }
  }

  private Stay stay(Edit last, Spot end) {
    var stay = new Stay(last.row(), end);
    stays.add(stay);
    open.put(stay.key, stay);
    return stay;
  }

  private void takeDelete(Commit commit, Edit edit, Spot spot) {
    RowName key = edit.row();
    Optional<Stay> moved = movedTo.remove(FormerKeys.hashOf(key));
    // A row that only went to another key ends there.
    boolean ends = moved == null && endsErased(commit, edit);
    outlived.remove(key);
    var later = new ArrayList<Stay>(0);
    if (moved != null) {
      moved.ifPresent(later::add);
    }
    Return back = returns.get(key);
    if (back != null
        && (commit.isUndo()
            ? edit.layout().agree(edit.before(), back.row)
            : commit.number() >= back.reaches)) {
      later.add(requireNonNull(returns.remove(key)).stay);
    }
    // If the undo took back a change of key, a reinstatement would bring the row under this one.
    boolean mayBeTheSame = commit.isUndo() && tablesWithReturns.contains(key.table());
    if (!ends && later.isEmpty() && !mayBeTheSame) {
      return;
    }
    Stay stay = stay(edit, spot);
    stay.later.addAll(later);
    stay.suspect = ends || (moved == null && later.stream().anyMatch(it -> it.suspect));
    if ((ends && !commit.isUndo()) || later.stream().anyMatch(it -> it.erased)) {
      erase(stay);
    }
    if (stay.erased || stay.suspect) {
      stay.referred = refer(edit, spot);
    }
  }

  private void takeReturn(Edit insert, Spot spot, long reaches) {
    Image row = requireNonNull(insert.after());
    Stay stay = open.remove(insert.row());
    if (stay != null) {
      stay.start = spot;
      returns.put(stay.key, new Return(stay, row.abridged(), reaches));
    } else if (isSought(insert.layout(), row)) {
      outlived.add(insert.row());
    }
  }

  private void takeInsert(Edit insert, Spot spot, long formerKey) {
    RowName key = insert.row();
    returns.remove(key);
    Stay stay = open.remove(key);
    if (formerKey != 0) {
      movedTo.put(formerKey, Optional.ofNullable(stay));
    }
    if (stay != null) {
      stay.start = spot;
      begun.add(stay);
      if (stay.suspect && formerKey == 0) {
        erase(stay);
      }
    }
  }

  private static void erase(Stay first) {
    for (var left = new ArrayDeque<>(List.of(first)); !left.isEmpty(); ) {
      Stay stay = left.remove();
      if (!stay.erased) {
        stay.erased = true;
        left.addAll(stay.later);
      }
    }
  }

  /** Seeks the children of a deleted row from here back. */
  private List<Referred> refer(Edit delete, Spot spot) {
    var all = new ArrayList<Referred>(0);
    for (Cascade cascade : cascades) {
      List<String> value = cascade.parent().values(delete.layout(), delete.before());
      if (!value.isEmpty()) {
        all.add(new Referred(cascade.children(), value));
        referrers.put(all.getLast(), spot);
        valuesChanged |= cascade.children().values.add(value);
      }
    }
    return all;
  }

  /** Before a row had its values, their children were another's. */
  private void release(Stay stay) {
    for (Referred referred : stay.referred) {
      if (referrers.remove(referred, stay.end)) {
        referred.children.remove(referred.value);
        valuesChanged = true;
      }
    }
  }
}
