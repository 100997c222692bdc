package dev.unpick.attach.setup;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** What a role needs to attach a database. Hosts grant it in their own ways, so it is tried. */
final class Rights {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private static final String LACKING =
      """
      select format(E'-- %I may not end the sessions of revoked roles. Have an administrator run:\\ngrant pg_signal_backend to %1$I;', current_user)
        where not pg_has_role('pg_signal_backend', 'usage')
      union all select format('The journal belongs to %s. Connect as that role', nspowner::regrole)
        from pg_namespace where nspname = 'unpick' and not pg_has_role(nspowner, 'usage')
      """;

  private Rights() {}

  /** Each with its remedy, as a script where that is SQL. It changes nothing. */
  static List<String> lacking(Sql sql) throws SQLException {
    var lacking = new ArrayList<>(sql.texts(LACKING));
    String role = sql.texts("select quote_ident(current_user)").getFirst();
    if (!may(sql, "set local session_replication_role = replica")) {
      lacking.add(
          "-- %s may not write without firing triggers, as an undo does. Have an administrator run:\ngrant set on parameter session_replication_role to %1$s;"
              .formatted(role));
    }
    if (!may(sql, "set local lc_messages = 'C'")
        && !sql.texts("show lc_messages").getFirst().matches("(C|POSIX|en|English)\\b.*|en_.*|")) {
      lacking.add("The database's messages must be in English. Set its lc_messages to C");
    }
    if (!may(sql, EventTriggers.before(sql) + EventTriggers.after(sql))) {
      lacking.add(
          "-- %s may not make the schema unpick, or its event triggers. Have a superuser run this once:\n%s"
              .formatted(role, EventTriggers.preparation(sql).strip()));
    }
    return lacking;
  }

  private static boolean may(Sql sql, String statements) throws SQLException {
    sql.connection().setAutoCommit(false);
    try {
      sql.script(statements);
      return true;
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        throw e;
      }
      return false;
    } finally {
      sql.connection().rollback();
      sql.connection().setAutoCommit(true);
    }
  }
}
