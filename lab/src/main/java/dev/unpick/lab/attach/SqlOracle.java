package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.postgres.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Runs the statements that stand again, in commit order, on a copy of the starting database.
 *
 * @param wrongRows how many of the live rows differ from that copy's, are missing, or are too many
 * @param metWrongRow the transactions that were no plain add and found their row otherwise than the
 *     replay does, and the adds whose row the replay lacks
 */
record SqlOracle(long wrongRows, Set<Long> metWrongRow) {
  private static final String COPY = "replay";
  private static final int TRANSACTIONS_AT_ONCE = 100;

  /** The promise is that an insert stands, also where an undone delete has brought its key back. */
  private static final String REPLACING =
      " ON CONFLICT (aid) DO UPDATE SET (bid, abalance, filler) = (excluded.bid, excluded.abalance,"
          + " excluded.filler);";

  /** Rows that a person has been told of are not counted. They are named like {@code t aid = 1}. */
  static SqlOracle check(
      Server server,
      String database,
      List<Committed> history,
      Predicate<Committed> isUndone,
      Set<String> listed)
      throws SQLException {
    server.run(
        "postgres",
        "drop database if exists " + COPY,
        "create database " + COPY + " template " + Site.TEMPLATE);
    try (Connection live = server.connect(database, Server.ADMIN);
        Connection copy = server.connect(COPY, Server.ADMIN)) {
      var replay = new Sql(copy);
      replay.script("set synchronous_commit = off; create temp table met (xid bigint)");
      List<Committed> standing = history.stream().filter(isUndone.negate()).toList();
      for (List<Committed> some :
          standing.stream().gather(Gatherers.windowFixed(TRANSACTIONS_AT_ONCE)).toList()) {
        replay.script(some.stream().map(SqlOracle::replayOf).collect(joining()));
      }
      var wrong = new HashSet<String>();
      for (String table : List.of("accounts", "tellers", "branches", "history")) {
        wrong.addAll(differences(new Sql(live), replay, "pgbench_" + table));
      }
      wrong.removeAll(listed);
      return new SqlOracle(
          wrong.size(),
          replay.texts("table met").stream().map(Long::valueOf).collect(Collectors.toSet()));
    }
  }

  private static String replayOf(Committed transaction) {
    if (transaction.statements().isEmpty()) {
      return "";
    }
    if (transaction.statements().size() > 1) {
      String time = requireNonNull(transaction.rows().getLast().after().get("mtime"));
      return String.join("", transaction.statements()).replace("CURRENT_TIMESTAMP", time);
    }
    String statement = transaction.statements().getFirst();
    Committed.Row row = transaction.rows().getFirst();
    Map<String, String> saw = row.before();
    String same =
        saw.isEmpty() || statement.contains("abalance +")
            ? "true"
            : "abalance = %s and filler = %s".formatted(saw.get("abalance"), saw.get("filler"));
    return "insert into met select %d where %s exists (select from pgbench_accounts where %s and %s);%s"
        .formatted(
            transaction.xid(),
            saw.isEmpty() ? "" : "not",
            row.key(),
            same,
            saw.isEmpty() ? statement.replaceFirst(" ON CONFLICT.*", REPLACING) : statement);
  }

  private static Set<String> differences(Sql live, Sql replay, String table) throws SQLException {
    var surplus = new HashMap<String, Integer>();
    for (Sql side : List.of(live, replay)) {
      side.connection().setAutoCommit(false);
      side.forEach(
          "select replace(t::text, ' ', '') from " + table + " t",
          row -> surplus.merge(row.getString(1), side.equals(live) ? 1 : -1, Integer::sum));
    }
    surplus.values().removeIf(count -> count == 0);
    String key = " " + table.charAt("pgbench_".length()) + "id = ";
    return surplus.keySet().stream()
        .map(
            row ->
                table
                    + (table.endsWith("history") ? row : key + row.substring(1, row.indexOf(','))))
        .collect(Collectors.toSet());
  }
}
