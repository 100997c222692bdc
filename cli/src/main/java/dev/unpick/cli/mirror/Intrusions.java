package dev.unpick.cli.mirror;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.Set;

/**
 * A restore without {@code --clean} loads old rows into the tables that stand, and changes nothing
 * else that a mirror could notice. So whoever else fills or empties one clears the cursor.
 */
record Intrusions(Sql sql, String service) {
  /** For the mirror's own session. */
  static final String EXEMPTION = "set unpick.mirror = 'on'";

  /** A table that is being restored is about to get its trigger from the dump. */
  boolean mayWatch(String table, Set<String> layout) throws SQLException {
    String identity = sql.texts("select '#' || to_regclass(?)::oid", table).getFirst();
    return identity == null || layout.contains(identity);
  }

  void watch(String table) throws SQLException {
    // In the service's schema, so that a dump of that alone is whole.
    String function = Sql.quote(service) + "._recopy";
    // A role that may only write rows, as a second mirror's may, leaves this to the owner's.
    String owned =
        """
        select 1 from pg_class where oid = to_regclass(?) and pg_has_role(relowner, 'usage')
          and coalesce(
            has_function_privilege(to_regprocedure(?), 'execute'),
            has_schema_privilege(relnamespace, 'create'))
        """;
    if (sql.texts(owned, table, function + "()").isEmpty()) {
      return;
    }
    if (sql.texts("select 1 where to_regprocedure(?) is not null", function + "()").isEmpty()) {
      sql.run(
          """
          create function %1$s() returns trigger language plpgsql security definer
          set search_path = pg_catalog, pg_temp as $$ begin
            if to_regclass('unpick_mirror.services') is not null then
              update unpick_mirror.services set cursor = null, copying = true where service = %2$s;
            end if;
            return null;
          end $$;
          revoke all on function %1$s() from public
          """
              .formatted(function, Sql.literal(service)));
    }
    String present =
        "select 1 from pg_trigger where tgrelid = to_regclass(?) and tgname = '_recopy'";
    if (sql.texts(present, table).isEmpty()) {
      sql.run(
          """
          create trigger _recopy after insert or truncate on %1$s for each statement
          when (current_setting('unpick.mirror', true) is distinct from 'on') execute function %2$s();
          alter table %1$s enable always trigger _recopy
          """
              .formatted(table, function));
    }
  }
}
