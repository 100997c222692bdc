package dev.unpick.attach.undo;

import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.postgres.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Checks foreign keys, which PostgreSQL does by triggers. An undo writes as a replica, so that
 * nothing cascades and no trigger of the application's fires again, and that turns these checks off
 * too.
 */
final class Constraints {
  private static final String OF_TABLE =
      """
      with family as (select ?::oid as oid union select relid from pg_partition_ancestors(?::oid)),
      tables as not materialized (
        select oid, case relkind when 'p' then '' else 'only ' end || oid::regclass as name from pg_class)
      select conname, confmatchtype, conrelid in (table family), confrelid in (table family),
        (select name from tables where oid = conrelid),
        array(select attname::text from unnest(conkey) with ordinality k (attnum, n) join pg_attribute using (attnum)
          where attrelid = conrelid order by n),
        (select name from tables where oid = confrelid),
        array(select attname::text from unnest(confkey) with ordinality k (attnum, n) join pg_attribute using (attnum)
          where attrelid = confrelid order by n),
        array(select format('operator(%s.%s)', oprnamespace::regnamespace, oprname)
          from unnest(conpfeqop) with ordinality k (oid, n) join pg_operator using (oid) order by n),
        to_jsonb(c) -> 'conperiod' = 'true'
      from pg_constraint c
      where conparentid = 0 and contype = 'f' and to_jsonb(c) -> 'conenforced' is distinct from 'false'
        and (conrelid in (table family) or confrelid in (table family))
      """;

  private record Side(String table, List<String> columns, List<String> equalities) {
    /** Its rows that have the values of {@code v}. */
    String matching(List<Layout.Column> given) {
      return IntStream.range(0, columns.size())
          .mapToObj(
              at ->
                  "s.%s %s v.%s"
                      .formatted(
                          Sql.quote(columns.get(at)),
                          equalities.get(at),
                          Sql.quote(given.get(at).name())))
          .collect(joining(" and ", "select from " + table + " s where ", ""));
    }

    /** Whether one of those has a period, its last column, that its parents' do not cover. */
    String uncovered(List<Layout.Column> given, Side parent) {
      var anyTime =
          new Side(parent.table, parent.columns.subList(0, columns.size() - 1), equalities);
      String periods =
          "select s."
              + Sql.quote(parent.columns.getLast())
              + anyTime.matching(given).substring("select".length());
      return "exists (%s and (s.%s operator(pg_catalog.<@) (select pg_catalog.range_agg(p) from (%s for key share) held (p))) is not true)"
          .formatted(matching(given), Sql.quote(columns.getLast()), periods);
    }
  }

  private final LiveTable table;

  private Constraints(LiveTable table) {
    this.table = table;
  }

  /** Throws a {@link Conflict} if what has been written to a table breaks one. */
  static void check(Sql sql, LiveTable table) throws SQLException {
    long rel = table.layout.rel();
    if (!table.written.isEmpty()) {
      sql.forEach(OF_TABLE, new Constraints(table)::checkOne, rel, rel);
    }
  }

  private void checkOne(ResultSet row) throws SQLException {
    String name = row.getString(1);
    List<String> columns = Sql.texts(row, 6);
    List<String> equalities = Sql.texts(row, 9);
    var own = new Side(row.getString(5), columns, equalities);
    var parent = new Side(row.getString(7), Sql.texts(row, 8), equalities);
    boolean temporal = row.getBoolean(10);
    Function<List<Layout.Column>, String> orphaned =
        given ->
            temporal
                ? own.uncovered(given, parent)
                : "not exists (%s for key share) and exists (%s)"
                    .formatted(parent.matching(given), own.matching(given));
    String reason = "A row would be left without the one that it refers to by " + name;
    if (row.getBoolean(3)) {
      refuseAny(own.columns, true, orphaned, reason);
      if (row.getString(2).equals("f")) {
        refuseAny(
            own.columns,
            true,
            given ->
                "pg_catalog.num_nulls(%1$s)::boolean and pg_catalog.num_nonnulls(%1$s)::boolean"
                    .formatted(LiveTable.names("v.", given)),
            "A key would be null in part, against " + name);
      }
    }
    if (row.getBoolean(4)) {
      refuseAny(parent.columns, false, orphaned, reason);
    }
  }

  /** Looks among the values that some columns have gained, or else among those they have lost. */
  private void refuseAny(
      List<String> names,
      boolean gained,
      Function<List<Layout.Column>, String> fault,
      String reason)
      throws SQLException {
    List<Layout.Column> columns =
        names.stream()
            .map(
                name ->
                    table.layout.columns().stream()
                        .filter(column -> column.name().equals(name))
                        .findFirst()
                        .orElseThrow(table::altered))
            .toList();
    var rows = new ArrayList<Image>();
    for (LiveTable.Written written : table.written) {
      Image row = gained ? written.after() : written.before();
      Image other = gained ? written.before() : written.after();
      if (row != null
          && (other == null
              || columns.stream()
                  .anyMatch(it -> !Objects.equals(row.get(it.slot()), other.get(it.slot()))))) {
        rows.add(row);
      }
    }
    String query =
        "select pg_catalog.concat(v.*) from %s where %s"
            .formatted(table.values(columns), fault.apply(columns));
    List<String> faults =
        rows.isEmpty() ? List.of() : table.texts(query, table.arrays(columns, rows));
    if (!faults.isEmpty()) {
      throw new Conflict(
          "%s: (%s) = %.200s".formatted(reason, String.join(", ", names), faults.getFirst()));
    }
  }
}
