package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of one table, and of its partitions, that have some keys in one column. */
final class Place {
  /** An empty name stands for the primary key, if that has one column. */
  private static final String COLUMN =
      """
      select c.oid, c.oid::regclass, attname
      from pg_class c join pg_namespace n on n.oid = relnamespace
        left join pg_attribute on attrelid = c.oid and attnum > 0 and not attisdropped and (attname = ? or ? = ''
          and array[attnum] = (select conkey from pg_constraint where conrelid = c.oid and contype = 'p'))
      where concat(nullif(nspname, 'public') || '.', relname) = ? and relkind in ('r', 'p')
      """;

  /** Its message has no value in it, since it is kept. */
  static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refused(String why) {
      super(why);
    }
  }

  private record Column(long rel, String table, @Nullable String name) {}

  final String name;
  final long rel;
  final String path;

  /** What follows {@code from} in a statement about its rows. The keys are the parameter. */
  final String rows;

  final String column;

  /** How many of the keys differ. */
  final int keys;

  /** The same rows in the journal. */
  final Match match;

  /** The name is that of a table, and perhaps a colon and a column. */
  Place(Sql sql, Layouts all, String name, List<String> given) throws SQLException {
    this.name = name;
    String[] parts = name.split(":", 2);
    String asked = parts.length == 1 ? "" : parts[1];
    var found = new ArrayList<Column>();
    sql.forEach(
        COLUMN,
        row -> found.add(new Column(row.getLong(1), row.getString(2), row.getString(3))),
        asked,
        asked,
        parts[0]);
    Column target = found.isEmpty() ? new Column(0, "", null) : found.getFirst();
    var columns =
        new Columns(sql, all, target.rel, target.name == null ? List.of() : List.of(target.name));
    if (columns.layouts().isEmpty()) {
      throw new Refused("The database records no table " + parts[0]);
    }
    if (target.name == null) {
      throw new Refused(
          asked.isEmpty()
              ? "%s has no primary key of one column. Name a column, as %<s:COLUMN".formatted(name)
              : "%s has no column %s".formatted(parts[0], asked));
    }
    rel = target.rel;
    column = Sql.quote(target.name);
    KeyType type = KeyType.of(sql, rel, target.name);
    path = type.path();
    rows =
        "%s t where t.%s::%s in (%s)".formatted(target.table, column, type.name(), type.values());
    match = new Match(columns, List.of(type));
    try {
      Sessions.onPath(
          sql,
          path,
          () -> type.spell(sql, given, name).forEach(it -> match.values.add(List.of(it))));
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).matches("2[23].*")) {
        throw new Refused("A key is no %s, which %s needs".formatted(type.name(), name));
      }
      throw e;
    }
    keys = match.values.size();
  }

  /** Otherwise only the journal can name those of its rows that have been deleted before. */
  boolean isNamedByKeys() {
    return match.columns.layouts().stream()
        .allMatch(it -> isKeyedByColumn(it) && !match.maySpellOtherwise(it));
  }

  private boolean isKeyedByColumn(Layout layout) {
    return layout.hasKey() && layout.keyColumns().equals(match.columns.in(layout));
  }

  /** Those that follow from the keys alone. */
  Set<RowName> names() {
    var names = new HashSet<RowName>();
    for (Layout layout : match.columns.layouts().stream().filter(this::isKeyedByColumn).toList()) {
      for (List<String> key : match.values) {
        Image row = Image.unknown(0);
        row.set(layout.body().key().getFirst(), key.getFirst());
        names.add(layout.nameOf(row));
      }
    }
    return names;
  }
}
