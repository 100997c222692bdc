package dev.unpick.attach.journal;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds the rows that each waiting transaction has inserted and left standing, in the tables that
 * send theirs. It follows a row from tuple to tuple, since its key may change, and does so in the
 * database, since a transaction may be larger than the adapter's memory.
 */
final class NetInserts {
  private static final String NONE = "select '' as place, false as sends where false";

  private NetInserts() {}

  /** A query for the place of each such row's last change, with {@code sends} true. */
  static String query(Sql sql, Layouts layouts, String floor) throws SQLException {
    List<String> tables =
        sql.texts(
            """
            select unnest(?::bigint[]) union
            select rel::oid::bigint from unpick.layouts where case when not packed then body #> '{rules,send}' is not null end
            """,
            layouts.sendingTables());
    if (tables.isEmpty()) {
      return NONE;
    }
    // The planner takes the inbox for nearly empty, and would compare each entry with every other.
    sql.run("set local enable_nestloop = off");
    // The CASE makes it expect many new rows, so that it hashes the later changes once. It would
    // otherwise read them all again for each time that one row was updated.
    return """
    with recursive changes as materialized (
        select place, boot, xid, rel, old_tuple, new_tuple from unpick.waiting
        where xid >= '%s'::xid8 and rel = any ('{%s}'::oid[]) and role is not null),
      of_new_rows as (
        select * from changes where case when old_tuple is null then true end
        union select later.* from of_new_rows own join (select * from changes where old_tuple is not null) later
          on (later.boot, later.xid, later.rel, later.old_tuple) = (own.boot, own.xid, own.rel, own.new_tuple))
    select place, true as sends from of_new_rows own where new_tuple is not null and not exists (
      select from changes later
      where (later.boot, later.xid, later.rel, later.old_tuple) = (own.boot, own.xid, own.rel, own.new_tuple))
    """
        .formatted(floor, String.join(",", tables));
  }
}
