package dev.unpick.cli.mirror;

import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;

/**
 * Which tables some names stood for, and their columns. A table that is dropped and restored has
 * the same name but another identity, and rows of which no cursor can be sure. A crash empties an
 * unlogged table, so that has a new identity each time, and a new file once it is logged again.
 */
record Shapes(List<String> names, List<String> identities, List<String> columns) {
  static final Shapes NONE = new Shapes(List.of(), List.of(), List.of());

  static Shapes of(Sql sql, List<String> names) throws SQLException {
    String tables =
        """
        select unnest(array['#' || oid, concat_ws(' ', '#file', relfilenode,
          case when relpersistence <> 'p' then clock_timestamp() end)])
        from unnest(?::text[]) name join pg_class on oid = to_regclass(name)
        """;
    return new Shapes(names, withTriggers(sql, tables, names), columns(sql, names));
  }

  private static List<String> columns(Sql sql, List<String> names) throws SQLException {
    return withTriggers(
        sql,
        """
        select concat_ws(' ', attrelid, attnum, attname)
        from unnest(?::text[]) name join pg_attribute on attrelid = to_regclass(name)
        where attnum > 0 and not attisdropped
        """,
        names);
  }

  /** With the version of each table's trigger. A restore may switch that off to load rows. */
  private static List<String> withTriggers(Sql sql, String query, List<String> names)
      throws SQLException {
    Object array = names.toArray(String[]::new);
    String triggers =
        """
        select concat_ws(' ', '#trigger', tgrelid::oid, tgname, pg_trigger.xmin)
        from unnest(?::text[]) name join pg_trigger on tgrelid = to_regclass(name)
        where tgname = any (?::text[])
        """;
    return sql.texts(query + " union all " + triggers, array, array, Intrusions.TRIGGERS);
  }

  /** No write would notice the loss of a table whose rows do not change. */
  void requireUnchanged(Sql sql) throws SQLException {
    if (!new HashSet<>(columns(sql, names)).containsAll(columns)) {
      throw new SQLException("A table or a column has been dropped or replaced", Postgres.NO_TABLE);
    }
  }
}
