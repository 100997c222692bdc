package dev.unpick.cli.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes to several tables, as one statement. PostgreSQL then checks foreign keys, and cascades,
 * only once all of them are made.
 */
final class Changes {
  /** Whether a foreign key can change the values of a table's rows. */
  private static final String IS_DEPENDENT =
      """
      exists (select from pg_constraint where conrelid = %s
        and (confdeltype in ('n', 'd') or confupdtype in ('c', 'n', 'd')))
      """;

  /** Of all services. A trigger that keeps up a column of the user's own does not count. */
  private static final String CHANGED_SO_FAR =
      """
      select coalesce(sum(pg_stat_get_xact_tuples_deleted(id) + case when %s
        then pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
        else 0 end), 0)
      from (select distinct substring(name from '^#([0-9]+)$')::oid id
        from unpick_mirror.services, unnest(layout) name) mirrored
      """
          .formatted(IS_DEPENDENT.formatted("id"));

  private final List<String> steps = new ArrayList<>();
  private final List<Object> parameters = new ArrayList<>();
  private final List<String> counts = new ArrayList<>();

  /** Returns a condition that always holds, and has its statement wait for this one. */
  String delete(String statement, List<Object> values) {
    String count = add(statement, values);
    counts.add(count);
    return count + " >= 0";
  }

  void upsert(String table, String statement, List<Object> values) {
    String count = add(statement, values);
    counts.add(
        "case when %s then %s else 0 end"
            .formatted(IS_DEPENDENT.formatted("to_regclass(" + Sql.literal(table) + ")"), count));
  }

  private String add(String statement, List<Object> values) {
    String name = "step" + steps.size();
    steps.add("%s as (%s returning 1)".formatted(name, statement));
    parameters.addAll(values);
    return "(select count(*) from " + name + ")";
  }

  /** They count as refused if they take a mirrored row with them that the feed has not named. */
  void make(Sql sql) throws SQLException {
    if (steps.isEmpty()) {
      return;
    }
    long before = number(sql.texts(CHANGED_SO_FAR));
    String statement = "with " + String.join(", ", steps) + " select " + String.join(" + ", counts);
    long meant = number(sql.texts(statement, parameters.toArray()));
    if (number(sql.texts(CHANGED_SO_FAR)) - before > meant) {
      throw new SQLException(
          "A foreign key or a trigger would delete or change other mirrored rows", "23503");
    }
  }

  private static long number(List<String> texts) {
    return Long.parseLong(texts.getFirst());
  }
}
