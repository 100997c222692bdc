package dev.unpick.cli.mirror;

import dev.unpick.model.Json;
import dev.unpick.model.view.FeedPage;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One service's rows that PostgreSQL has refused, as an index does with a long text. They wait in a
 * table, so that the cursor can go on to the change that puts them right.
 */
final class RefusedRows {
  static final String TABLE = "unpick_mirror.refused";

  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final int RETRIED_AT_ONCE = 64;
  private static final int REASONS_RETRIED = 8;
  private static final int CHARS_TOGETHER = 16 << 20;

  /** Retries of many rows take at most one part in this many of the time. */
  private static final int RETRY_SHARE = 20;

  interface Writer {
    void write(List<FeedPage.Row> rows) throws SQLException;
  }

  private final Sql sql;
  private final String service;
  private boolean any;
  private long nextRetryNanos = System.nanoTime();

  RefusedRows(Sql sql, String service) {
    this.sql = sql;
    this.service = service;
  }

  void prepare() throws SQLException {
    sql.run(
        """
        create table if not exists unpick_mirror.refused (
          service text,
          name text,
          reason text not null,
          tried_at timestamptz not null default greatest(clock_timestamp(), '%1$s'),
          change text not null,
          primary key (service, name),
          constraint not_from_an_older_dump check (tried_at >= '%1$s'))
        """
            .formatted(sql.texts("select to_json(clock_timestamp()) #>> '{}'").getFirst()));
    sql.requireKey(TABLE);
    any = true;
  }

  void clear() throws SQLException {
    sql.run("delete from unpick_mirror.refused where service = ?", service);
  }

  /** Writes the rows that PostgreSQL takes, and keeps the others. Returns how many it took. */
  int write(List<FeedPage.Row> rows, Writer writer) throws SQLException {
    if (rows.isEmpty()) {
      return 0;
    }
    forget(rows);
    return writeOrHalve(rows, writer);
  }

  private void forget(List<FeedPage.Row> rows) throws SQLException {
    if (any) {
      sql.run(
          "delete from unpick_mirror.refused where service = ? and name = any (?::text[])",
          service,
          rows.stream().map(RefusedRows::name).toArray(String[]::new));
    }
  }

  private int writeOrHalve(List<FeedPage.Row> rows, Writer writer) throws SQLException {
    SQLException refusal = sql.refusalOf(() -> writer.write(rows));
    if (refusal == null) {
      return rows.size();
    }
    if (rows.size() == 1) {
      keep(rows.getFirst(), refusal);
      return 0;
    }
    return writeOrHalve(rows.subList(0, rows.size() / 2), writer)
        + writeOrHalve(rows.subList(rows.size() / 2, rows.size()), writer);
  }

  private void keep(FeedPage.Row row, SQLException refusal) throws SQLException {
    sql.run(
        "insert into unpick_mirror.refused (service, name, reason, change) values (?, ?, ?, ?)",
        service,
        name(row),
        String.valueOf(refusal.getMessage()).lines().findFirst().orElse(""),
        Json.escapeSurrogates(Json.write(row)));
    any = true;
  }

  /** Tries some again now and then, since the index or the constraint may have gone. */
  void retry(Writer writer, Writer together) throws SQLException {
    if (any && System.nanoTime() - nextRetryNanos >= 0) {
      retryNow(writer, together);
    }
  }

  /** What cannot be written by rows is tried as one, and then by the second writer. */
  void retryNow(Writer writer, Writer together) throws SQLException {
    while (write(longestUntried(RETRIED_AT_ONCE, null), writer) > 0) {
      // So may more.
    }
    long start = System.nanoTime();
    if (!writeAsOne(longestUntried(Integer.MAX_VALUE, null), writer, together)) {
      // A row that another constraint refuses for good must not hold these.
      for (String reason : commonReasons()) {
        writeAsOne(longestUntried(Integer.MAX_VALUE, reason), writer, together);
      }
    }
    long now = System.nanoTime();
    nextRetryNanos = now + Math.max(RETRY.toNanos(), RETRY_SHARE * (now - start));
  }

  private boolean writeAsOne(List<FeedPage.Row> rows, Writer writer, Writer together)
      throws SQLException {
    boolean taken =
        rows.size() > 1
            && (sql.refusalOf(() -> writer.write(rows)) == null
                || sql.refusalOf(() -> together.write(rows)) == null);
    if (taken) {
      forget(rows);
    }
    return taken;
  }

  /** None if all have the same. */
  private List<String> commonReasons() throws SQLException {
    List<String> reasons =
        sql.texts(
            """
            select reason from unpick_mirror.refused where service = ?
            group by reason order by count(*) desc limit ?
            """,
            service,
            REASONS_RETRIED);
    return reasons.size() > 1 ? reasons : List.of();
  }

  /** With a reason, only those that were refused for it. */
  private List<FeedPage.Row> longestUntried(int most, @Nullable String reason) throws SQLException {
    return sql
        .texts(
            """
            select change from (
              select change, sum(length(change)) over earlier - length(change) chars
              from unpick_mirror.refused where service = ? and reason = coalesce(?::text, reason)
              window earlier as (order by tried_at, name) order by tried_at, name limit ?) oldest
            where chars < ?
            """,
            service,
            reason,
            most,
            CHARS_TOGETHER)
        .stream()
        .map(change -> Json.read(change, FeedPage.Row.class))
        .toList();
  }

  /** Names one of them, with the reason. Null if there is none. */
  @Nullable String describe() throws SQLException {
    List<String> first =
        any
            ? sql.texts(
                "select name || ': ' || reason from unpick_mirror.refused where service = ? order"
                    + " by name limit 1",
                service)
            : List.of();
    any = !first.isEmpty();
    return any
        ? "PostgreSQL refuses the row %s.%s. All such rows are in %s"
            .formatted(service, first.getFirst(), TABLE)
        : null;
  }

  private static String name(FeedPage.Row row) {
    return row.table() + " " + MirroredTable.storable(row.key());
  }
}
