package dev.unpick.attach.setup;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;

/**
 * The triggers that follow migrations. A host may let its administrator make them. Otherwise a
 * superuser does so once, and all else is done without touching them.
 */
final class EventTriggers {
  static final String IDLE =
      "create or replace function unpick.follow_ddl() returns event_trigger language plpgsql as"
          + " 'begin end';\n";

  static final String ARE_ON =
      "(select count(*) from pg_event_trigger where evtname ~ '^unpick_' and evtenabled = 'A') = 3";

  private EventTriggers() {}

  /** What an installation starts with. */
  static String before(Sql sql) throws SQLException {
    boolean hasSchema = !sql.texts("select 1 from pg_namespace where nspname = 'unpick'").isEmpty();
    return (hasSchema ? "" : "create schema unpick;\n") + IDLE;
  }

  /** What it ends with. */
  static String after(Sql sql) throws SQLException {
    return sql.texts("select 1 where " + ARE_ON).isEmpty()
        ? Installation.resource("events.sql")
        : "";
  }

  /** What a superuser has to run for a role that may not. */
  static String preparation(Sql sql) throws SQLException {
    String role = sql.texts("select quote_ident(current_user)").getFirst();
    String function =
        "create schema if not exists unpick authorization %1$s;\n%2$salter function unpick.follow_ddl() owner to %1$s;\n"
            .formatted(role, IDLE);
    return function + after(sql);
  }
}
