package dev.unpick.lab.attach;

import static java.util.stream.Collectors.joining;

import dev.unpick.postgres.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as PostgreSQL itself tells of it: its place and its rows from the WAL, and its role
 * and statements from the server's log.
 *
 * @param role empty for the superuser, whose statements are not logged
 */
record Committed(long xid, String role, List<String> statements, List<Row> rows) {
  static final String SLOT = "select pg_create_logical_replication_slot('oracle', 'test_decoding')";

  private static final Pattern LOGGED =
      Pattern.compile("(\\w+) (\\d+) LOG: .*? statement: ((?:UPDATE|INSERT|DELETE) .*)");

  /** One line of test_decoding's. */
  record Row(String line) {
    private static final Pattern VALUE = Pattern.compile(" (\\w+)\\[[^]]+]:('[^']*'|\\S+)");
    private static final String NEW = "new-tuple:";

    String table() {
      return line.substring("table public.".length(), line.indexOf(':'));
    }

    /** By column, with the key first. Empty if there was no row. */
    SequencedMap<String, String> before() {
      return values(line.contains(": INSERT:") ? "" : line.split(NEW, -1)[0]);
    }

    SequencedMap<String, String> after() {
      return values(
          line.contains(": DELETE:") ? "" : line.substring(Math.max(0, line.indexOf(NEW))));
    }

    /** Such as {@code aid = 17}. */
    String key() {
      SequencedMap<String, String> row = before().isEmpty() ? after() : before();
      return row.entrySet().stream()
          .limit(table().equals("pgbench_history") ? 5 : 1)
          .map(column -> column.getKey() + " = " + column.getValue())
          .collect(joining(" and "));
    }

    /** Those that it changed. */
    List<String> cells() {
      Map<String, String> before = before();
      Map<String, String> after = after();
      String row = table() + " " + key() + " ";
      return (before.isEmpty() ? after : before)
          .keySet().stream()
              .filter(column -> !Objects.equals(before.get(column), after.get(column)))
              .map(column -> row + column)
              .toList();
    }

    /** Each is an SQL literal. */
    private static SequencedMap<String, String> values(String text) {
      var values = new LinkedHashMap<String, String>();
      VALUE.matcher(text).results().forEach(value -> values.put(value.group(1), value.group(2)));
      return values;
    }
  }

  /** In the order of their commits, up to a place in the WAL if one is given. */
  static List<Committed> readAll(Server server, String database, @Nullable String end)
      throws SQLException, IOException {
    var rowsByXid = new LinkedHashMap<Long, List<Row>>();
    try (Connection connection = server.connect(database, Server.ADMIN)) {
      connection.setAutoCommit(false);
      var open = new ArrayList<Row>();
      new Sql(connection)
          .forEach(
              """
              select xid::text::bigint, data from pg_logical_slot_peek_changes('oracle', null, null)
              where data ~ '^(table public.pgbench|COMMIT)' and lsn <= coalesce(?::pg_lsn, lsn) or data ~ '^BEGIN'
              """,
              change -> {
                if (change.getString(2).startsWith("BEGIN")) {
                  open.clear();
                } else if (change.getString(2).startsWith("table")) {
                  open.add(new Row(change.getString(2)));
                } else if (!open.isEmpty()) {
                  rowsByXid.put(change.getLong(1), List.copyOf(open));
                }
              },
              end);
    }
    var logged = new HashMap<Long, Committed>();
    try (Stream<String> lines = Files.lines(server.log())) {
      lines
          .map(LOGGED::matcher)
          .filter(Matcher::matches)
          .forEachOrdered(
              line ->
                  logged
                      .computeIfAbsent(
                          Long.valueOf(line.group(2)),
                          xid ->
                              new Committed(
                                  xid,
                                  line.group(1),
                                  new ArrayList<>(),
                                  rowsByXid.getOrDefault(xid, List.of())))
                      .statements
                      .add(line.group(3)));
    }
    return rowsByXid.entrySet().stream()
        .map(
            each ->
                logged.getOrDefault(
                    each.getKey(), new Committed(each.getKey(), "", List.of(), each.getValue())))
        .toList();
  }
}
