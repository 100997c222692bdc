package dev.unpick.attach.journal;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds the rows that each waiting transaction has inserted and left standing, in the tables that
 * send theirs. It follows a row from tuple to tuple, since its key may change, and does so in the
 * database, since a transaction may be larger than the adapter's memory. A tuple is a place in one
 * file, and a rewrite gives the table another.
 */
final class NetInserts {
  /** What an entry is to its transaction's new rows. */
  enum Outcome {
    NONE,
    /** The last change of a row that it inserted and left standing. */
    SENT,
    /** The last that can be followed, since the table was then rewritten and changed again. */
    REWRITTEN
  }

  private NetInserts() {}

  /**
   * A query for the place of each such row's last change, with its {@link Outcome} and origin.
   * PostgreSQL shows a move to another partition as a delete and then an insert, by one command.
   * Only the application's triggers can write between the two, and they are deeper. Of the depth,
   * release 0.7.0 recorded only whether it was over 1.
   */
  static String query(Sql sql, Layouts layouts, String floor) throws SQLException {
    List<String> tables =
        sql.texts(
            """
            select unnest(?::bigint[]) union
            select rel::oid::bigint from unpick.layouts where case when not packed then body #> '{rules,send}' is not null end
            """,
            layouts.sendingTables());
    if (tables.isEmpty()) {
      return "select '' as place, '' as outcome, 0 as origin where false";
    }
    // The CASE makes it expect many new rows, so that it hashes the later changes once. It would
    // otherwise read them all again for each time that one row was updated.
    return """
    with recursive changes as materialized (
        select place, turn, boot, xid, rel, split_part(abridged, '@', 2) as file, old_tuple, new_tuple, by_trigger,
          case when old_tuple is null or new_tuple is null then statement end as command from unpick.waiting
        where xid >= '%s'::xid8 and rel = any ('{%s}'::oid[]) and role is not null),
      halves as (
        select place, turn, boot, xid, rel, file, old_tuple, new_tuple,
          case when lag(new_tuple) over level is null and lag(rel) over level <> rel and coalesce(lag(number) over level = number, true)
            then (lag(rel) over level)::oid::bigint end as origin
        from changes, nullif(split_part(command, ' ', 2), '') number where old_tuple is null or new_tuple is null
        window level as (partition by boot, xid, by_trigger, split_part(command, ' ', 1) order by turn)),
      of_new_rows as (
        select place, turn, boot, xid, rel, file, new_tuple, origin from halves where case when old_tuple is null then true end
        union select later.place, later.turn, later.boot, later.xid, later.rel, later.file, later.new_tuple, own.origin
        from of_new_rows own join (select * from changes where old_tuple is not null) later
          on (later.boot, later.xid, later.rel, later.file, later.old_tuple) = (own.boot, own.xid, own.rel, own.file, own.new_tuple)),
      files as (
        select boot, xid, rel, file, max(turn) as turn from changes where old_tuple is not null group by boot, xid, rel, file)
    select place, case when bool_or(files.file <> own.file and files.turn > own.turn) then 'REWRITTEN' else 'SENT' end as outcome,
      max(origin) as origin
    from of_new_rows own left join files using (boot, xid, rel)
    where new_tuple is not null and not exists (
      select from changes later
      where (later.boot, later.xid, later.rel, later.file, later.old_tuple) = (own.boot, own.xid, own.rel, own.file, own.new_tuple))
    group by place
    """
        .formatted(floor, String.join(",", tables));
  }
}
