package dev.unpick.cli.mirror;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * A restore without {@code --clean} loads old rows into the tables that stand, and changes nothing
 * else that a mirror could notice. So whoever else changes its rows clears the cursor. If the
 * mirror's own write sets off such a change, a new copy would do so again, and that write fails.
 */
record Intrusions(Sql sql, String service) {
  /** For the mirror's own session. */
  static final String EXEMPTION = "set unpick.mirror = 'on'";

  /** A rule's writes are not nested, so this setting is on while a deletion can set one off. */
  static final String RULED = "unpick.mirror_ruled";

  static final List<String> TRIGGERS = List.of("_recopy", "_recopy_row", "_refuse", "_refuse_row");

  static final String REFUSAL =
      "A trigger or a rule, or a foreign key, would delete or change other mirrored rows";

  private static final String BY_OTHERS =
      "current_setting('unpick.mirror', true) is distinct from 'on'";

  private static final String BY_SIDE_EFFECT =
      "(pg_trigger_depth() > 0 or current_setting('%s', true) = 'on') and not (%s)"
          .formatted(RULED, BY_OTHERS);

  /** Users may keep columns of their own. */
  private static final String IF_MIRRORED =
      """
       and (tg_op <> 'UPDATE' or exists (
        select from jsonb_each_text(to_jsonb(old)) was join jsonb_each_text(to_jsonb(new)) changed using (key)
        where was.value is distinct from changed.value and (key = '_key' or tg_table_name || '.' || key = any (layout))))
      """;

  /** A table that is being restored is about to get its trigger from the dump. */
  boolean mayWatch(String table, Set<String> layout) throws SQLException {
    String identity = sql.texts("select '#' || to_regclass(?)::oid", table).getFirst();
    return identity == null || layout.contains(identity);
  }

  void watch(String table) throws SQLException {
    String own = " where service = " + Sql.literal(service);
    String clear = "update unpick_mirror.services set cursor = null, copying = true" + own;
    watch(table, "_recopy", "insert or truncate on %s for each statement", BY_OTHERS, clear);
    watch(
        table,
        "_recopy_row",
        "update or delete on %s for each row",
        BY_OTHERS,
        clear + " and cursor is not null" + IF_MIRRORED);
    // Changes counts the deletions.
    String refuse =
        "if exists (select from unpick_mirror.services%s) then raise foreign_key_violation using message = %s; end if"
            .formatted(own + IF_MIRRORED, Sql.literal(REFUSAL));
    watch(table, "_refuse", "truncate on %s for each statement", BY_SIDE_EFFECT, refuse);
    watch(table, "_refuse_row", "insert or update on %s for each row", BY_SIDE_EFFECT, refuse);
  }

  private void watch(String table, String name, String events, String when, String action)
      throws SQLException {
    // In the service's schema, so that a dump of that alone is whole.
    String function = Sql.quote(service) + "." + name;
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
              %2$s;
            end if;
            return null;
          end $$;
          revoke all on function %1$s() from public
          """
              .formatted(function, action));
    }
    List<String> state =
        sql.texts(
            "select tgenabled from pg_trigger where tgrelid = to_regclass(?) and tgname = ?",
            table,
            name);
    if (state.isEmpty()) {
      sql.run(
          "create trigger %s after %s when (%s) execute function %s()"
              .formatted(name, events.formatted(table), when, function));
    }
    if (!state.contains("A")) {
      sql.run("alter table %s enable always trigger %s".formatted(table, name));
    }
  }
}
