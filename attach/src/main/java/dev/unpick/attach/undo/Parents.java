package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.Reference;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Names the rows that a commit's rows refer to. Where a foreign key does not spell its row's key,
 * that row goes by its alias, and is also sought in the table as it is now. The connection commits
 * each statement.
 */
public record Parents(Sql sql, Layouts layouts) {
  private static final long BPCHAR = 1042;

  private record Search(long rel, List<Integer> slots) {}

  public List<RowName> of(Commit commit) throws SQLException {
    var parents = new LinkedHashSet<RowName>();
    var searches = new LinkedHashMap<Search, List<Image>>();
    for (Edit edit : commit.edits()) {
      if (commit.isUndo() || edit.onlyAdds()) {
        continue;
      }
      for (Reference reference : layouts.parentsOf(edit, commit.beganMicros(), commit.micros())) {
        List<Integer> sought = reference.key().sought();
        if (sought == null) {
          parents.add(reference.spelled());
          continue;
        }
        Image wanted = Image.unknown(0);
        for (int at = 0; at < sought.size(); at++) {
          int slot = reference.key().slots().get(at);
          String value = requireNonNull(reference.row().get(slot));
          boolean trims =
              isPadded(edit.layout(), slot) && !isPadded(reference.table(), sought.get(at));
          wanted.set(sought.get(at), trims ? value.replaceFirst(" +\\z", "") : value);
        }
        parents.add(reference.table().aliasOf(wanted, sought));
        // The row may have gone by now, and it is usually spelled alike.
        if (reference.table().hasKey() && sought.containsAll(reference.table().body().key())) {
          parents.add(reference.table().nameOf(wanted));
        }
        searches
            .computeIfAbsent(new Search(reference.table().rel(), sought), _ -> new ArrayList<>())
            .add(wanted);
      }
    }
    for (var search : searches.entrySet()) {
      parents.addAll(find(search.getKey(), search.getValue()));
    }
    return List.copyOf(parents);
  }

  private static boolean isPadded(Layout table, int slot) {
    return table.columns().stream().anyMatch(it -> it.slot() == slot && it.type() == BPCHAR);
  }

  /** Finds none in a table that has since been dropped or converted, which must stop no report. */
  private List<RowName> find(Search search, List<Image> wanted) throws SQLException {
    Layout table = requireNonNull(layouts.current(search.rel));
    List<Layout.Column> columns =
        table.columns().stream().filter(column -> search.slots.contains(column.slot())).toList();
    if (columns.size() < search.slots.size()) {
      return List.of();
    }
    sql.connection().setAutoCommit(false);
    List<Image> found = List.of();
    try {
      found = new LiveTable(sql, table).find(columns, wanted);
    } catch (Conflict | SQLException e) {
      if (e instanceof SQLException failure
          && !Postgres.isAboutARow(failure)
          && !String.valueOf(failure.getSQLState()).startsWith("42")) {
        throw e;
      }
    }
    sql.connection().rollback();
    sql.connection().setAutoCommit(true);
    return found.stream()
        .map(row -> table.hasKey() ? table.nameOf(row) : table.aliasOf(row, search.slots))
        .toList();
  }
}
