package dev.unpick.cli.mirror;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.view.FeedPage;
import dev.unpick.terminal.CommandFailure;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One service's tables in PostgreSQL. A page and its cursor commit together, so after any crash,
 * failover or restore there, the cursor says exactly what the tables hold.
 */
final class Target implements AutoCloseable {
  private static final String STATE =
      """
      create table if not exists unpick_mirror.services (
        service text primary key,
        cluster text not null,
        current_at timestamptz,
        copying boolean not null default true,
        copy integer not null default 0,
        cursor text,
        layout text[] not null default '{}')
      """;

  private final Connection connection;
  private final Sql sql;
  private final String service;
  private final Map<String, MirroredTable> tables = new LinkedHashMap<>();
  private @Nullable String cursor;
  private boolean copying;

  /** Counts the copies. Each row has the number of the last one in which it was written. */
  private int copy;

  Target(Connection connection, String service) {
    this.connection = connection;
    this.service = service;
    sql = new Sql(connection);
  }

  /** The lock lasts as long as the connection, which the server ends if this machine vanishes. */
  boolean tryLock() throws SQLException {
    sql.run("set tcp_keepalives_idle = 10; set tcp_keepalives_interval = 5");
    sql.run("set tcp_keepalives_count = 3");
    return sql.texts("select pg_try_advisory_lock(hashtext('unpick_mirror'), hashtext(?))", service)
        .contains("t");
  }

  /** Creates what is missing, and returns the cursor to go on from: null to copy every row. */
  @Nullable String prepare(String cluster, List<Schema.Table> wanted, boolean recopy)
      throws SQLException {
    connection.setAutoCommit(false);
    // Two sessions that create the same thing at once would clash, even with "if not exists".
    sql.texts("select pg_advisory_xact_lock(hashtext('unpick_mirror'))");
    sql.createSchema("unpick_mirror");
    sql.run(STATE);
    sql.run(
        "insert into unpick_mirror.services (service, cluster) values (?, ?) on conflict do"
            + " nothing",
        service,
        cluster);
    Set<String> kept = load(cluster);
    sql.createSchema(service);
    boolean whole = !recopy;
    var layout = new ArrayList<String>();
    tables.clear();
    for (Schema.Table table : wanted) {
      var mirrored = new MirroredTable(sql, service, table);
      whole &= mirrored.prepare(kept);
      layout.addAll(mirrored.layout());
      tables.put(table.name(), mirrored);
    }
    cursor = whole ? cursor : null;
    sql.run(
        "update unpick_mirror.services set cursor = ?, layout = ?, copying = ? where service = ?",
        cursor,
        layout.toArray(String[]::new),
        copying || cursor == null,
        service);
    connection.commit();
    return cursor;
  }

  /** Returns the tables and columns that the cursor speaks for. */
  private Set<String> load(String cluster) throws SQLException {
    try (PreparedStatement query =
            sql.bind("select * from unpick_mirror.services where service = ? for update", service);
        ResultSet state = query.executeQuery()) {
      state.next();
      if (!state.getString("cluster").equals(cluster)) {
        throw new CommandFailure(
            "This database mirrors %s of the cluster %s, not of %s. To replace that, delete its row in unpick_mirror.services and drop its schema"
                .formatted(service, state.getString("cluster"), cluster));
      }
      cursor = state.getString("cursor");
      copying = state.getBoolean("copying");
      copy = state.getInt("copy");
      return new HashSet<>(List.of((String[]) state.getArray("layout").getArray()));
    }
  }

  /** False once a deployment has added a table or a field. */
  boolean hasColumnsFor(List<FeedPage.Row> rows) {
    return rows.stream()
        .allMatch(row -> tables.containsKey(row.table()) && tables.get(row.table()).fits(row));
  }

  /** Writes some of a page's rows. After an exception, only a new target knows what stands. */
  void write(FeedPage page, List<FeedPage.Row> rows, Instant asked) throws SQLException {
    copy += page.reset() ? 1 : 0;
    int moved =
        sql.run(
            """
            update unpick_mirror.services
            set cursor = ?, copy = ?, copying = ?, current_at = coalesce(?::timestamptz, current_at)
            where service = ? and cursor is not distinct from ?
            """,
            page.cursor(),
            copy,
            page.copying(),
            page.caughtUp() ? asked.atOffset(ZoneOffset.UTC) : null,
            service,
            cursor);
    if (moved == 0) {
      throw new SQLException("Somebody else has moved the mirror's cursor", "40001");
    }
    var byTable = new HashMap<String, List<FeedPage.Row>>();
    rows.forEach(row -> byTable.computeIfAbsent(row.table(), _ -> new ArrayList<>()).add(row));
    for (var table : tables.entrySet()) {
      table.getValue().write(byTable.getOrDefault(table.getKey(), List.of()), copy);
      if (copying && !page.copying()) {
        table.getValue().deleteUnless(copy);
      }
    }
    connection.commit();
    cursor = page.cursor();
    copying = page.copying();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
