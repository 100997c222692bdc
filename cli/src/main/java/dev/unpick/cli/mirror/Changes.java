package dev.unpick.cli.mirror;

import static java.util.stream.Collectors.joining;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Changes to several tables, as one statement. PostgreSQL then checks foreign keys, and cascades,
 * only once all of them are made.
 */
final class Changes {
  interface Query {
    String text() throws SQLException;
  }

  /**
   * A deletion or an upsert.
   *
   * @param text an upsert's is given a condition to put in, which has it wait for its table's
   *     deletion
   * @param unmade a query with the same values, of the rows that are not as the step leaves them
   */
  private record Step(
      String table, UnaryOperator<String> text, Query unmade, List<Object> values) {}

  private final List<Step> deletions = new ArrayList<>();
  private final List<Step> upserts = new ArrayList<>();

  /** Takes the statement from its word "from" on. */
  void delete(String table, String from, List<Object> values) {
    deletions.add(new Step(table, _ -> "delete " + from, () -> "select " + from, values));
  }

  void upsert(String table, UnaryOperator<String> statement, Query unmade, List<Object> values) {
    upserts.add(new Step(table, statement, unmade, values));
  }

  /**
   * They count as refused if they take a mirrored row with them that the feed has not named, or
   * leave one otherwise than it says.
   */
  void make(Sql sql) throws SQLException {
    if (deletions.isEmpty() && upserts.isEmpty()) {
      return;
    }
    String dependents = dependents(sql);
    long before = changedSoFar(sql, dependents);
    if (run(sql, dependents) < changedSoFar(sql, dependents) - before) {
      throw new SQLException(Intrusions.REFUSAL, "23503");
    }
    requireMade(sql);
  }

  /** With no error, a trigger or a rule can skip a change, alter it, or take it back. */
  private void requireMade(Sql sql) throws SQLException {
    List<Step> steps = Stream.concat(deletions.stream(), upserts.stream()).toList();
    // Those of a foreign key count too, since they can fire another table's.
    String hooks =
        """
        select from pg_class where oid = any (?::text[]::regclass[]) and (relhasrules or exists (
          select from pg_trigger
          where tgrelid = pg_class.oid and tgname <> all (?::text[])))
        """;
    if (!exists(
        sql, hooks, List.of(steps.stream().map(Step::table).toList(), Intrusions.TRIGGERS))) {
      return;
    }
    sql.run("set constraints all immediate"); // This fires the triggers that are deferred.
    for (Step step : steps) {
      if (exists(sql, step.unmade.text(), step.values)) {
        throw new SQLException("A trigger or a rule has skipped or altered the change", "23000");
      }
    }
  }

  private static boolean exists(Sql sql, String query, List<Object> values) throws SQLException {
    return sql.texts("select exists (" + query + ")", values.toArray()).contains("t");
  }

  /** Returns how many rows it has deleted, or written in the dependent tables. */
  private long run(Sql sql, String dependents) throws SQLException {
    var steps = new ArrayList<String>();
    var counts = new ArrayList<String>();
    var values = new ArrayList<Object>();
    var waits = new HashMap<String, String>();
    long alone = 0;
    for (Step deletion : deletions) {
      // PostgreSQL takes no table with a rule among other statements.
      String ruled = "select 1 from pg_rewrite where ev_class = to_regclass(?)";
      if (sql.texts(ruled, deletion.table).isEmpty()) {
        counts.add(add(deletion, Map.of(), steps, values));
        waits.put(deletion.table, counts.getLast() + " >= 0");
      } else {
        sql.run("set local " + Intrusions.RULED + " = 'on'");
        alone += sql.run(deletion.text.apply(""), deletion.values.toArray());
        sql.run("set local " + Intrusions.RULED + " = 'off'");
      }
    }
    for (Step upsert : upserts) {
      counts.add(
          "case when to_regclass(%s)::oid = any (%s) then %s else 0 end"
              .formatted(Sql.literal(upsert.table), dependents, add(upsert, waits, steps, values)));
    }
    String statement = "with " + String.join(", ", steps) + " select " + String.join(" + ", counts);
    return alone
        + (steps.isEmpty() ? 0 : Long.parseLong(sql.texts(statement, values.toArray()).getFirst()));
  }

  /** Returns the step's count of rows. */
  private static String add(
      Step step, Map<String, String> waits, List<String> steps, List<Object> values) {
    String name = "step" + steps.size();
    String text = step.text.apply(waits.getOrDefault(step.table, "true"));
    steps.add("%s as (%s returning 1)".formatted(name, text));
    values.addAll(step.values);
    return "(select count(*) from " + name + ")";
  }

  /**
   * The tables whose values a foreign key can change for these steps, as an array in SQL. Other
   * updates do not count: a trigger may keep up a column of the user's own.
   */
  private String dependents(Sql sql) throws SQLException {
    return sql
        .texts(
            """
            select conrelid::oid from pg_constraint
            where confdeltype in ('n', 'd') and confrelid = any (?::text[]::regclass[])
              or confupdtype in ('c', 'n', 'd') and confkey <> '{1}'
                and confrelid = any (?::text[]::regclass[])
            """,
            deletions.stream().map(Step::table).toArray(String[]::new),
            upserts.stream().map(Step::table).toArray(String[]::new))
        .stream()
        .collect(joining(",", "'{", "}'::oid[]"));
  }

  /** In this transaction, and in the tables of all services. */
  private static long changedSoFar(Sql sql, String dependents) throws SQLException {
    String query =
        """
        select coalesce(sum(pg_stat_get_xact_tuples_deleted(id) + case when id = any (%s)
          then pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
          else 0 end), 0)
        from (select distinct substring(name from '^#([0-9]+)$')::oid id
          from unpick_mirror.services, unnest(layout) name) mirrored
        """
            .formatted(dependents);
    return Long.parseLong(sql.texts(query).getFirst());
  }
}
