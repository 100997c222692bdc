package dev.unpick.cli.mirror;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.view.FeedPage;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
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
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One service's tables in PostgreSQL. A page and its cursor commit together, so after any crash, or
 * failover there, the cursor says exactly what the tables hold. It speaks for all that is in its
 * layout, so a mirror keeps up every table and column that an earlier one made, named or not.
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

  private static final String STATE_TABLE = "unpick_mirror.services";

  /** Copies are numbered on from this, so that those in an older dump have lower numbers. */
  private static final String SECONDS =
      "select extract(epoch from clock_timestamp() - '2025-01-01Z')::integer";

  private static final int DELETED_AT_ONCE = 1024;

  private final Connection connection;
  private final Sql sql;
  private final String service;
  private final Map<String, MirroredTable> tables = new LinkedHashMap<>();
  private final Map<String, Set<String>> metFields = new HashMap<>();
  private final RefusedRows refused;
  private final Origins origins;
  private Shapes shapes = Shapes.NONE;
  private @Nullable String cursor;
  private boolean copying;

  /** Numbers the copies. Each row has the number of the last one in which it was written. */
  private int copy;

  Target(Connection connection, String service) {
    this.connection = connection;
    this.service = service;
    sql = new Sql(connection);
    origins = new Origins(service);
    refused = new RefusedRows(sql, service);
  }

  /** The lock lasts as long as the connection, which the server ends if this machine vanishes. */
  boolean tryLock() throws SQLException {
    sql.run("set tcp_keepalives_idle = 10; set tcp_keepalives_interval = 5");
    sql.run("set tcp_keepalives_count = 3");
    // A policy that would hide rows from this session then raises an error.
    sql.run("set row_security = off");
    return sql.texts("select pg_try_advisory_lock(hashtext('unpick_mirror'), hashtext(?))", service)
        .contains("t");
  }

  /** For a mirror that has run here before. A restore must find none of its tables made. */
  void requireNotEmptied() throws SQLException {
    if (!hasState()) {
      throw new SQLException(
          STATE_TABLE
              + " is gone, as before a restore. To copy all again instead, restart the mirror",
          Postgres.NO_TABLE);
    }
  }

  /** Comes before any change, since another cluster's schema could empty a column. */
  void requireOwnCluster(Mirror.Source source, boolean recopy) throws SQLException {
    if (!hasState()) {
      return;
    }
    String own = " from unpick_mirror.services where service = ?";
    origins.load(sql.texts("select unnest(layout)" + own, service));
    if (!origins.all().isEmpty()) {
      origins.admit(source.feed(service, null));
      return;
    }
    for (String stored :
        sql.texts("select cursor" + own + " and num_nonnulls(cursor, current_at) > 0", service)) {
      FeedPage page = source.feed(service, stored);
      if (!recopy) {
        origins.requireContinued(page);
      }
      origins.admit(page);
    }
  }

  private boolean hasState() throws SQLException {
    return !sql.texts("select 1 where to_regclass(?) is not null", STATE_TABLE).isEmpty();
  }

  /** Creates what is missing, and returns the cursor to go on from: null to copy every row. */
  @Nullable String prepare(
      String cluster, Schema.Service schema, Selection selection, boolean recopy)
      throws SQLException {
    sql.run(Intrusions.EXEMPTION);
    connection.setAutoCommit(false);
    // Two sessions that create the same thing at once would clash, even with "if not exists".
    sql.texts("select pg_advisory_xact_lock(hashtext('unpick_mirror'))");
    sql.createSchema("unpick_mirror");
    sql.run(STATE);
    sql.requireKey(STATE_TABLE);
    refused.prepare();
    sql.run(
        "insert into unpick_mirror.services (service, cluster) values (?, ?) on conflict do"
            + " nothing",
        service,
        cluster);
    Set<String> kept = load(cluster);
    sql.createSchema(service);
    var intrusions = new Intrusions(sql, service);
    boolean whole = !recopy;
    int lastCopy = Math.max(copy, Integer.parseInt(sql.texts(SECONDS).getFirst()));
    origins.load(kept);
    var layout = new ArrayList<>(origins.all());
    var names = new ArrayList<>(List.of(RefusedRows.TABLE));
    tables.clear();
    for (Schema.Table table : withThoseKept(schema, kept)) {
      var mirrored = new MirroredTable(sql, service, table);
      if (selection.includes(service, table.name()) || mirrored.wasMirrored(kept)) {
        boolean watched = intrusions.mayWatch(mirrored.qualified(), kept);
        whole &= mirrored.prepare(kept, lastCopy);
        if (watched) {
          intrusions.watch(mirrored.qualified());
        }
        layout.addAll(mirrored.layout());
        layout.addAll(mirrored.columnIdentities());
        names.add(mirrored.qualified());
        tables.put(table.name(), mirrored);
      }
    }
    shapes = Shapes.of(sql, names);
    layout.addAll(shapes.identities());
    whole &= kept.containsAll(shapes.identities());
    cursor = whole ? cursor : null;
    copy = cursor == null ? lastCopy : copy;
    sql.run(
        "update unpick_mirror.services set cursor = ?, layout = ?, copying = ? where service = ?",
        cursor,
        layout.toArray(String[]::new),
        copying || cursor == null,
        service);
    commitDurably();
    return cursor;
  }

  /**
   * A server may be set to lose its last commits in a crash. Without its tables a running mirror
   * would wait for a restore, and without the start of its copy it would begin another.
   */
  private void commitDurably() throws SQLException {
    sql.texts(
        "select set_config('synchronous_commit', 'local', true)"
            + " where current_setting('synchronous_commit') = 'off'");
    connection.commit();
  }

  /** During a deployment, the node that gave the schema may lack a table that others have. */
  private static List<Schema.Table> withThoseKept(Schema.Service schema, Set<String> kept) {
    var all = new LinkedHashMap<String, Schema.Table>();
    schema.tables().forEach(table -> all.put(table.name(), table));
    kept.stream()
        .filter(MirroredTable::isTableName)
        .sorted()
        .forEach(name -> all.putIfAbsent(name, new Schema.Table(name, List.of(), false)));
    return List.copyOf(all.values());
  }

  /** Returns the tables and columns that the cursor speaks for. */
  private Set<String> load(String cluster) throws SQLException {
    try (PreparedStatement query =
            sql.bind("select * from unpick_mirror.services where service = ? for update", service);
        ResultSet state = query.executeQuery()) {
      state.next();
      if (!state.getString("cluster").equals(cluster)) {
        throw origins.otherCluster(
            "the cluster %s, not of %s".formatted(state.getString("cluster"), cluster));
      }
      cursor = state.getString("cursor");
      copying = state.getBoolean("copying");
      copy = state.getInt("copy");
      return new HashSet<>(List.of((String[]) state.getArray("layout").getArray()));
    }
  }

  boolean keeps(String table) {
    return tables.containsKey(table);
  }

  /** False once a deployment has added a table or a field. */
  boolean hasColumnsFor(List<FeedPage.Row> rows) {
    return rows.stream().allMatch(row -> keeps(row.table()) && table(row).fits(row));
  }

  /** Whether the rows have a field that none before them had. Its release is then active. */
  boolean meetsNewField(List<FeedPage.Row> rows) {
    boolean any = false;
    for (FeedPage.Row row : rows) {
      if (row.fields() != null) {
        Set<String> met = metFields.computeIfAbsent(row.table(), _ -> new HashSet<>());
        for (var field : row.fields().properties()) {
          any |= met.add(field.getKey());
        }
      }
    }
    return any;
  }

  boolean agreesWith(Schema.Service schema) {
    return schema.tables().stream()
        .filter(table -> keeps(table.name()))
        .allMatch(table -> Objects.requireNonNull(tables.get(table.name())).agreesWith(table));
  }

  private MirroredTable table(FeedPage.Row row) {
    return Objects.requireNonNull(tables.get(row.table()));
  }

  /**
   * Writes some of a page's rows. After an exception, only a new target knows what stands.
   *
   * @return what PostgreSQL still refuses, for which the tables are not current; or null
   */
  @Nullable String write(FeedPage page, List<FeedPage.Row> rows, Instant asked)
      throws SQLException {
    shapes.requireUnchanged(sql);
    for (String entry : origins.admit(page)) {
      sql.run(
          "update unpick_mirror.services set layout = layout || ?::text where service = ?",
          entry,
          service);
    }
    if (page.reset()) {
      // The tables may be older or newer than the count, as after a restore of them alone.
      for (MirroredTable table : tables.values()) {
        copy = Math.max(copy, table.lastCopy());
      }
      copy++;
      refused.clear();
    }
    refused.write(rows, this::writeRows);
    if (copying && !page.copying()) {
      deleteUncopied();
      refused.retryNow(this::writeRows, this::swapRows);
    } else if (page.caughtUp()) {
      refused.retry(this::writeRows, this::swapRows);
    }
    String refusal = refused.describe();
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
            page.caughtUp() && refusal == null ? asked.atOffset(ZoneOffset.UTC) : null,
            service,
            cursor);
    if (moved == 0) {
      throw new SQLException("Somebody else has moved the mirror's cursor", "40001");
    }
    if (page.reset()) {
      commitDurably();
    } else {
      connection.commit();
    }
    cursor = page.cursor();
    copying = page.copying();
    return refusal;
  }

  /** One statement satisfies the foreign keys among the tables. Failing that, it goes by rows. */
  private void deleteUncopied() throws SQLException {
    var changes = new Changes();
    tables
        .values()
        .forEach(table -> changes.delete(table.qualified(), table.gone(copy), List.of()));
    if (sql.refusalOf(() -> changes.make(sql)) == null) {
      return;
    }
    for (MirroredTable table : tables.values()) {
      List<FeedPage.Row> gone = table.uncopied(copy, "", DELETED_AT_ONCE);
      while (!gone.isEmpty()) {
        refused.write(gone, this::writeRows);
        gone = table.uncopied(copy, gone.getLast().key(), DELETED_AT_ONCE);
      }
    }
  }

  /** Rows that take each other's values can pass a unique index in no order. */
  private void swapRows(List<FeedPage.Row> rows) throws SQLException {
    for (var table : tables.entrySet()) {
      table
          .getValue()
          .vacate(rows.stream().filter(row -> row.table().equals(table.getKey())).toList());
    }
    writeRows(rows);
  }

  private void writeRows(List<FeedPage.Row> rows) throws SQLException {
    var changes = new Changes();
    for (var table : tables.entrySet()) {
      table
          .getValue()
          .write(
              rows.stream().filter(row -> row.table().equals(table.getKey())).toList(),
              copy,
              changes);
    }
    changes.make(sql);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
