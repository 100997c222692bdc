package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The journal's rows that have certain values in some columns, as the database compares them. */
final class Match {
  final Columns columns;

  /** The type of each column, in which its values are compared. */
  private final List<KeyType> types;

  final Set<List<String>> values = new HashSet<>();

  /** With those that have been removed. */
  final Set<List<String>> everSought = new HashSet<>();

  /** The other texts for them that have been {@linkplain #learn learnt}. */
  private final Set<List<String>> spellings = new HashSet<>();

  Match(Columns columns, List<KeyType> types) {
    this.columns = columns;
    this.types = types;
  }

  /** Call {@link #learn} with the row's commit first. */
  boolean has(Layout layout, @Nullable Image row) {
    List<String> own = columns.values(layout, row);
    return values.contains(own) || spellings.contains(own);
  }

  /** The spellings of the rest have to be learnt again. */
  void remove(List<String> value) {
    values.remove(value);
    spellings.clear();
  }

  /** Whether a layout's rows can have one of the values under another text. */
  boolean maySpellOtherwise(Layout layout) {
    List<Layout.Column> own = columns.in(layout);
    for (int at = 0; at < own.size(); at++) {
      if (!types.get(at).hasOneSpellingIn(own.get(at))) {
        return true;
      }
    }
    return false;
  }

  /** Asks the database which other texts in some commits stand for the values. */
  void learn(Sql sql, List<Commit> commits) throws SQLException {
    var others = new HashSet<List<String>>();
    for (Commit commit : values.isEmpty() ? List.<Commit>of() : commits) {
      for (Edit edit : commit.edits()) {
        if (maySpellOtherwise(edit.layout())) {
          edit.images().forEach(row -> others.add(columns.values(edit.layout(), row)));
        }
      }
    }
    others.removeIf(it -> it.isEmpty() || values.contains(it) || spellings.contains(it));
    spellings.addAll(KeyType.equalToAny(sql, types, List.copyOf(others), List.copyOf(values)));
  }
}
