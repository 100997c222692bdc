package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.unpick.postgres.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the inbox's rows in order, whatever their size and encoding, within one snapshot. A
 * transaction that changes a row after another has waited for that one's commit, so its last turn
 * is later, and that order is right for every row.
 */
public final class Inbox {
  /** Those of an entry, but for its xid, in the order of the type {@code unpick.entry}. */
  public static final String COLUMNS =
      "turn, at, boot, began, rel, old_tuple, new_tuple, shares_key, by_trigger, role, label,"
          + " receipts, path, statement, old, new, abridged";

  /** An expression that has another value where a dump has been loaded, or in a template's copy. */
  public static final String HOME =
      "pg_catalog.pg_relation_filepath('unpick.installation'::text::regclass)";

  /** A larger entry is fetched by itself, so that a page of entries has a bounded size. */
  private static final int PAGED_BYTES = 16 << 10;

  /** An entry is copied several times on its way into the journal. */
  private static final long MOST_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 400 << 20);

  private static final long MOST_LATE = Runtime.getRuntime().maxMemory() / 2048;

  private static final String LABEL = "left(label, 1024)";

  /**
   * One row of the inbox.
   *
   * @param role empty for a mark
   * @param abridged the slots that have digests, or null in an entry of format 1
   * @param oldTuple where the row was stored. Empty in an entry of an earlier format
   * @param sharesKey the row that had its key may have yet to leave
   * @param path an update's search path, if that is known
   * @param followsDeleteIn with an outcome, the oid of another table from which its row may have
   *     been moved, or 0
   */
  record Entry(
      String place,
      long xid,
      long boot,
      long micros,
      long beganMicros,
      long rel,
      String role,
      String label,
      @Nullable List<String> abridged,
      String oldTuple,
      String newTuple,
      boolean sharesKey,
      boolean byTrigger,
      @Nullable String path,
      NetInserts.Outcome outcome,
      long followsDeleteIn,
      Texts texts) {}

  /** An image is empty if there is none. Unless they are readable, neither is to be used. */
  record Texts(String receipts, String statement, String old, String now, boolean readable) {
    private static Texts of(ResultSet row) throws SQLException {
      return new Texts(text(row, 1), text(row, 2), text(row, 3), text(row, 4), row.getBoolean(5));
    }
  }

  interface Taker {
    void take(Entry entry) throws SQLException;
  }

  private final Sql sql;
  private final String legible;

  Inbox(Sql sql) throws SQLException {
    this.sql = sql;
    legible = legible(sql);
  }

  /** A template around a text's expression, so that the server can always send it. */
  public static String legible(Sql sql) throws SQLException {
    return sql.texts("show server_encoding").contains("UTF8") ? "%s" : "unpick.legible(%s)";
  }

  /**
   * No transaction that waits has an xid below the floor. Turns start anew where a dump is
   * restored. So boots go in the order in which their rows came into this server's table, and by
   * the clock only if one restore brought several.
   */
  void read(String floor, Layouts layouts, Taker taker) throws SQLException {
    String small = "size <= " + PAGED_BYTES;
    // The planner takes the inbox for nearly empty, and would compare each entry with every other.
    sql.run("set local enable_nestloop = off");
    sql.forEach(
        """
        select %s, place, size, xid::text::bigint, (extract(epoch from boot) * 1e6)::bigint,
          (extract(epoch from max(at) over whole) * 1e6)::bigint, (extract(epoch from began) * 1e6)::bigint,
          rel::oid, %s, %s, split_part(abridged, '@', 1), old_tuple, new_tuple, shares_key, by_trigger, %s,
          coalesce(outcome, 'NONE'), origin
        from unpick.waiting left join (%s) net using (place) left join (%s) missed using (boot, xid),
          lateral (select coalesce(octet_length(old), 0)::bigint + octet_length(new)
          + coalesce(octet_length(statement), 0) + coalesce(octet_length(receipts), 0)) sized (size)
        where xid >= ?::xid8 window era as (partition by boot), whole as (partition by boot, xid)
        order by boot is not null, max(age(stored_by)) over era desc, min(at) over era,
          greatest(max(turn) over whole, open_at + 0.5), max(turn) over whole, waiting.xid, turn, at
        """
            .formatted(
                texts(small, small),
                legible.formatted("role"),
                legible.formatted(LABEL),
                legible.formatted("path"),
                NetInserts.query(sql, layouts, floor),
                MissedTurns.query(sql, floor)),
        row -> taker.take(entry(row)),
        floor);
  }

  /** By its place, where the change is that made an entry's old row, if that was captured later. */
  Map<String, String> latePredecessors(String floor) throws SQLException {
    var places = new HashMap<String, String>();
    sql.forEach(
        """
        select place, next from (
          select place, was_old, lead(place) over same, lead(was_old) over same
          from unpick.waiting, lateral (values (old_tuple, true), (new_tuple, false)) side (tuple, was_old)
          where xid >= ?::xid8 and tuple is not null
          window same as (partition by boot, xid, rel, tuple order by turn, at)) uses (place, was_old, next, next_was_old)
        where was_old and not next_was_old limit ?
        """,
        row -> places.put(row.getString(1), row.getString(2)),
        floor,
        MOST_LATE);
    return places;
  }

  private Entry entry(ResultSet row) throws SQLException {
    String place = row.getString(6);
    long size = row.getLong(7);
    String slots = row.getString(15);
    return new Entry(
        place,
        row.getLong(8),
        row.getLong(9),
        row.getLong(10),
        row.getLong(11),
        row.getLong(12),
        text(row, 13),
        text(row, 14),
        slots == null ? null : slots.isEmpty() ? List.of() : List.of(slots.split(" ")),
        text(row, 16),
        text(row, 17),
        row.getBoolean(18),
        row.getBoolean(19),
        row.getString(20),
        NetInserts.Outcome.valueOf(row.getString(21)),
        row.getLong(22),
        size <= PAGED_BYTES ? Texts.of(row) : fetch(place, size));
  }

  /** All names under which one transaction wrote, in order. */
  List<String> namesOf(long xid, long boot) throws SQLException {
    return sql.texts(
        """
        select %s from unpick.waiting, unpick.installation
        where xid = ?::text::xid8 and coalesce((extract(epoch from boot) * 1e6)::bigint, 0) = ? and role is not null
        group by 1 order by min(turn)
        """
            .formatted(
                legible.formatted(
                    "case when label <> '' and role = any (pools) then "
                        + LABEL
                        + " else role end")),
        xid,
        boot);
  }

  private Texts fetch(String place, long size) throws SQLException {
    var found = new ArrayList<Texts>();
    sql.forEach(
        "select %s from unpick.inbox where ctid = ?::tid"
            .formatted(texts("true", Boolean.toString(size <= MOST_BYTES))),
        row -> found.add(Texts.of(row)),
        place);
    return found.getFirst();
  }

  /** The columns of {@link Texts}, given the conditions under which words and images are sent. */
  private String texts(String words, String images) {
    String both = "concat(old, new)";
    return when(words, legible.formatted("receipts"), legible.formatted("statement"))
        + ", "
        + when(
            images,
            legible.formatted("old"),
            legible.formatted("new"),
            legible.formatted(both) + " = " + both);
  }

  private static String when(String condition, String... values) {
    return Stream.of(values)
        .map(value -> "case when %s then %s end".formatted(condition, value))
        .collect(joining(", "));
  }

  private static String text(ResultSet row, int column) throws SQLException {
    return requireNonNullElse(row.getString(column), "");
  }

  /** Deletes what has been read, and keeps the entries at some places in another table. */
  void clear(String floor, List<String> unread) throws SQLException {
    if (!unread.isEmpty()) {
      sql.run(
          "insert into unpick.unread (xid, %1$s) select xid, %1$s from unpick.waiting where xid >= ?::xid8 and place = any (?::text[])"
              .formatted(COLUMNS),
          floor,
          unread);
    }
    sql.run("delete from unpick.inbox where xid >= ?::xid8", floor);
    sql.run("delete from unpick.small_entries where xid >= ?::xid8", floor);
  }
}
