package dev.unpick.attach.undo;

import dev.unpick.attach.setup.Sessions;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Has PostgreSQL check deferrable unique and exclusion constraints in one undo. It does that by
 * triggers, which are off for a replica, and no query could see an open transaction's rows. Turning
 * one on keeps the table's other writers waiting, and is taken back before the commit.
 */
final class Rechecks {
  private static final String TRIGGERS =
      """
      select quote_ident(tgname) from pg_trigger join pg_constraint c on c.oid = tgconstraint
      where tgrelid = ?::oid and tgenabled = 'O' and (contype = 'x' or contype in ('p', 'u') and exists (
        select from pg_attribute where attrelid = tgrelid and attnum = any (conkey)
          and (attgenerated <> '' or attnum - 1 = any (?::int[]))))
      """;

  private final Sql sql;
  private final List<String> reversals = new ArrayList<>();
  private String path = "";

  Rechecks(Sql sql) {
    this.sql = sql;
  }

  /** For the constraints that a write to some slots could break. */
  void turnOn(LiveTable table, Set<Integer> slots) throws SQLException {
    for (String trigger : sql.texts(TRIGGERS, table.layout.rel(), slots)) {
      sql.script(
          "alter table only %s enable always trigger %s; set constraints all deferred"
              .formatted(table.name, trigger));
      reversals.add("alter table only %s enable trigger %s".formatted(table.name, trigger));
      path = table.path;
    }
  }

  /** Throws if a constraint is broken. */
  void finish() throws SQLException {
    if (!reversals.isEmpty()) {
      Sessions.onPath(sql, path, () -> sql.run("set constraints all immediate"));
      sql.script(String.join(";", reversals));
    }
  }
}
