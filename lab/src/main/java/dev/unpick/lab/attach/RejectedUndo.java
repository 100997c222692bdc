package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;

import dev.unpick.postgres.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Simpler ways to undo, which show that the oracle can fail a run. Each lists what it gives up on.
 */
enum RejectedUndo {
  /** Newest first, puts each old value back if the new one is still there. */
  COMPARE_AND_SET,
  /** The same, but subtracts the changes to balances. */
  DELTAS,
  /** Works out the right rows from a record that is not under their locks, and applies them so. */
  STALE_FOLD;

  private record Difference(
      String table, String key, Map<String, String> wrong, Map<String, String> right) {}

  Set<String> undo(Server server, String database, Predicate<Committed> isUndone)
      throws SQLException, IOException {
    List<Committed> history = Committed.readAll(server, database, null);
    Collection<Difference> differences =
        this == STALE_FOLD
            ? fold(history, isUndone)
            : history.reversed().stream()
                .filter(isUndone)
                .flatMap(each -> each.rows().stream())
                .map(row -> new Difference(row.table(), row.key(), row.after(), row.before()))
                .toList();
    var listed = new HashSet<String>();
    try (Connection connection = server.connect(database, Server.ADMIN)) {
      for (Difference row : differences) {
        for (String statement : statements(row)) {
          if (new Sql(connection).run(statement) == 0) {
            listed.add(row.table + " " + row.key);
          }
        }
      }
    }
    return listed;
  }

  private static Collection<Difference> fold(
      List<Committed> history, Predicate<Committed> isUndone) {
    var rows = new LinkedHashMap<String, Difference>();
    for (Committed transaction : history) {
      String text = String.join("", transaction.statements());
      for (Committed.Row row : transaction.rows()) {
        Difference earlier = rows.get(row.table() + row.key());
        Map<String, String> before = row.before();
        Map<String, String> after = row.after();
        var right = new LinkedHashMap<>(earlier == null ? before : earlier.right);
        if (!isUndone.test(transaction) && (before.isEmpty() || after.isEmpty())) {
          right.clear();
          right.putAll(after);
        } else if (!isUndone.test(transaction)) {
          right.replaceAll(
              (column, value) ->
                  text.contains(column + " + ")
                      ? "" + (Long.parseLong(value) + gain(before, after, column))
                      : text.contains(column + " = ") ? requireNonNull(after.get(column)) : value);
        }
        rows.put(row.table() + row.key(), new Difference(row.table(), row.key(), after, right));
      }
    }
    return rows.values();
  }

  private static long gain(Map<String, String> from, Map<String, String> to, String column) {
    return Long.parseLong(requireNonNull(to.get(column)))
        - Long.parseLong(requireNonNull(from.get(column)));
  }

  private List<String> statements(Difference row) {
    if (row.wrong.equals(row.right)) {
      return List.of();
    }
    if (row.wrong.isEmpty()) {
      return List.of(
          "insert into %s values (%s) on conflict do nothing"
              .formatted(row.table, String.join(", ", row.right.values())));
    }
    if (row.right.isEmpty()) {
      return List.of(
          "delete from %1$s t where %2$s and t is not distinct from row(%3$s)::%1$s"
              .formatted(row.table, row.key, String.join(", ", row.wrong.values())));
    }
    return row.right.keySet().stream()
        .filter(column -> !Objects.equals(row.wrong.get(column), row.right.get(column)))
        .map(
            column ->
                this != COMPARE_AND_SET && column.endsWith("balance")
                    ? "update %1$s set %2$s = %2$s + %3$d where %4$s"
                        .formatted(row.table, column, gain(row.wrong, row.right, column), row.key)
                    : "update %1$s set %2$s = %3$s where %4$s and %2$s = %5$s"
                        .formatted(
                            row.table,
                            column,
                            row.right.get(column),
                            row.key,
                            row.wrong.get(column)))
        .toList();
  }
}
