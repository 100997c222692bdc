package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of one table, and of its partitions, that have some keys in one column. */
final class Place {
  /** An empty name stands for the primary key, if that has one column. */
  private static final String COLUMN =
      """
      select c.oid, c.oid::regclass, attname, atttypid, unpick.path_of(c.oid)
      from pg_class c join pg_namespace n on n.oid = relnamespace
        left join pg_attribute on attrelid = c.oid and attnum > 0 and not attisdropped and (attname = ? or ? = ''
          and array[attnum] = (select conkey from pg_constraint where conrelid = c.oid and contype = 'p'))
      where concat(nullif(nspname, 'public') || '.', relname) = ? and relkind in ('r', 'p')
      """;

  private static final String GENERATIONS =
      """
      with recursive members (rel) as (select ?::oid union select inhrelid from pg_inherits, members where inhparent = rel)
      select distinct generation from unpick.layouts where rel::oid in (table members)
      """;

  /** Its message has no value in it, since it is kept. */
  static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refused(String why) {
      super(why);
    }
  }

  private record Column(long rel, String table, @Nullable String name, long type, String path) {}

  final String name;
  final String path;

  /** What follows {@code from} in a statement about its rows. The keys are the parameter. */
  final String rows;

  /** As the journal spells them. */
  final Set<String> keys = new HashSet<>();

  final String column;

  /** The column's, by generation. */
  private final Map<Long, Integer> slots = new HashMap<>();

  private final List<Layout> layouts = new ArrayList<>();

  /** The name is that of a table, and perhaps a colon and a column. */
  Place(Sql sql, Layouts all, String name, List<String> given) throws SQLException {
    this.name = name;
    String[] parts = name.split(":", 2);
    String asked = parts.length == 1 ? "" : parts[1];
    var found = new ArrayList<Column>();
    sql.forEach(
        COLUMN,
        row ->
            found.add(
                new Column(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3),
                    row.getLong(4),
                    row.getString(5))),
        asked,
        asked,
        parts[0]);
    for (Column table : found) {
      sql.forEach(GENERATIONS, row -> layouts.addAll(all.ofGeneration(row.getLong(1))), table.rel);
    }
    if (layouts.isEmpty()) {
      throw new Refused("The database records no table " + parts[0]);
    }
    Column target = found.getFirst();
    if (target.name == null) {
      throw new Refused(
          asked.isEmpty()
              ? "%s has no primary key of one column. Name a column, as %<s:COLUMN".formatted(name)
              : "%s has no column %s".formatted(parts[0], asked));
    }
    path = target.path;
    column = Sql.quote(target.name);
    KeyType type = KeyType.of(sql, target.type);
    rows =
        "%s t where t.%s::%s in (%s)".formatted(target.table, column, type.name(), type.values());
    for (Layout layout : layouts) {
      requireNonNull(all.current(layout.rel())).columns().stream()
          .filter(it -> it.name().equals(target.name))
          .forEach(it -> slots.put(layout.generation(), it.slot()));
    }
    try {
      Sessions.onPath(sql, path, () -> keys.addAll(type.spell(sql, given, name)));
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).matches("2[23].*")) {
        throw new Refused("A key is no %s, which %s needs".formatted(type.name(), name));
      }
      throw e;
    }
  }

  boolean has(Layout layout, @Nullable Image row) {
    Integer slot = slots.get(layout.generation());
    return row != null && slot != null && keys.contains(row.get(slot));
  }

  /** Otherwise only the journal can name those of its rows that have been deleted before. */
  boolean isByPrimaryKey() {
    return layouts.stream().allMatch(this::isKeyedByColumn);
  }

  private boolean isKeyedByColumn(Layout layout) {
    return layout.body().key().equals(List.of(slots.getOrDefault(layout.generation(), -1)));
  }

  /** Those that follow from the keys alone. */
  Set<RowName> names() {
    var names = new HashSet<RowName>();
    for (Layout layout : layouts.stream().filter(this::isKeyedByColumn).toList()) {
      for (String key : keys) {
        Image row = Image.unknown(0);
        row.set(layout.body().key().getFirst(), key);
        names.add(layout.nameOf(row));
      }
    }
    return names;
  }
}
