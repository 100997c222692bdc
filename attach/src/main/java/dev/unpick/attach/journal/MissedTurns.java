package dev.unpick.attach.journal;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds a later turn for waiting transactions that wrote what rules read. Each was still open at
 * the turn of anybody whose snapshot lacks it. Whoever waited for its rows wrote later than that,
 * and so stays behind it. This moves those that could take no turn at their commits: a replica, or
 * one that was made read-only. It also moves those that wrote no table with a derived column, since
 * a commit shows only some time after its turn. Any other may have read what a later commit has
 * changed.
 */
final class MissedTurns {
  private MissedTurns() {}

  /** A query for the boot and xid of each, with the last such turn as {@code open_at}. */
  static String query(Sql sql, String floor) throws SQLException {
    List<String> tables =
        sql.texts(
            """
            select found::oid from unpick.rules, unpick.table_named(rel) found
            where found is not null and name in (select jsonb_path_query(body, '$.derive.joins.table') #>> '{}' from unpick.rules)
            """);
    if (tables.isEmpty()) {
      return "select now() as boot, '0'::xid8 as xid, 0 as open_at where false";
    }
    List<String> derived =
        sql.texts(
            "select found::oid from unpick.rules, unpick.table_named(rel) found where found is not"
                + " null and body -> 'derive' <> '[]'");
    // A snapshot lacks the xids that it lists, and all from its xmax on.
    return """
    with turns as materialized (
        select boot, xid, turn, statement, old::pg_snapshot as snapshot from unpick.inbox
        where xid >= '%1$s'::xid8 and role is null and statement in ('turn', 'undo')),
      missed as materialized (
        select boot, xid from (
          select boot, xid, rel::oid, null as mark from unpick.waiting where xid >= '%1$s'::xid8 and role is not null
          union all select boot, xid, null, statement from turns) entries
        group by boot, xid
        having bool_or(rel = any ('{%2$s}'::oid[])) and bool_or(mark = 'undo') is not true
          and not (count(mark) > 0 and bool_or(rel = any ('{%3$s}'::oid[])))),
      snapshots as (select * from turns where snapshot is not null and exists (table missed))
    select boot, xid, max(turn) as open_at from (
      select boot, listed as xid, turn from snapshots, pg_snapshot_xip(snapshot) listed
      union all select boot, xid, max(turn) over (partition by boot order by xid) from (
        select boot, pg_snapshot_xmax(snapshot) as xid, turn from snapshots union all select boot, xid, null from missed) bounds) lacked
      join missed using (boot, xid)
    group by boot, xid
    """
        .formatted(floor, String.join(",", tables), String.join(",", derived));
  }
}
