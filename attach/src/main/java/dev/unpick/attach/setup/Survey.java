package dev.unpick.attach.setup;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * What attaching a database would mean. Making it changes nothing.
 *
 * @param obstacles why it cannot be attached
 * @param failing what works now, and would fail
 * @param unrepairable what could not be undone, or only in part
 */
public record Survey(
    long tables, List<String> obstacles, List<String> failing, List<String> unrepairable) {
  private static final String OBSTACLES =
      """
      select 'It needs PostgreSQL 15 or later' where current_setting('server_version_num')::int < 150000
      union all (select format('%s cannot be recorded: %s. Grant that role to %I, or --exclude the table or %s', names[1], unwatchable,
          current_user, names[cardinality(names)])
        from every where unwatchable ^@ 'it belongs to the role' and not names && (select excluded from given) order by 1)
      union all select objection || '. Revoke it' from (${TRUNCATERS}) t
      union all select 'The database has a schema unpick of its own'
        where exists (select from pg_depend where (refclassid, refobjid) = ('pg_namespace'::regclass, to_regnamespace('unpick'))
            and objid not in (select oid from pg_proc where proname = 'follow_ddl'))
          and not exists (select from pg_tables where (schemaname, tablename) = ('unpick', 'installation'))
      union all select 'The encoding is SQL_ASCII, so values may not be text'
        where current_setting('server_encoding') = 'SQL_ASCII'
      union all select format('There is no table %s to exclude', name) from given, unnest(new_excluded) name
        where not exists (select from every where name = any (names))
      union all select format('There is no role %s to be a pool', name) from given, unnest(new_pools) name
        where not exists (select from pg_roles where rolname = name)
      union all select format('The publication %s is for all tables, so its subscribers would fail on the journal', pubname)
        from pg_publication where puballtables and not exists (select from pg_class where relnamespace = to_regnamespace('unpick'))
      """;

  private static final String FAILING =
      """
      select 'TRUNCATE of a recorded table. Use DELETE, or exclude the table'
      union all select format('pg_dump as %s, who cannot read the journal. Give it --exclude-schema=unpick, or dump as a superuser', rolname)
        from pg_roles where rolcanlogin and not rolsuper and not pg_has_role(oid, 'pg_read_all_data', 'usage')
          and oid in (select relowner from watched join pg_class using (oid))
      """;

  private static final String UNREPAIRABLE =
      """
      (select format('%s is not recorded: %s', names[1], coalesce(unwatchable, 'it is excluded'))
        from every where oid not in (select oid from watched) order by 1)
      union all (select format('%s has no primary key, so only inserts are undone there. An undo of any other write to it is refused', names[1]) from watched w
        where not exists (select from pg_constraint where conrelid = w.oid and contype = 'p') order by 1)
      union all (select format('%s has a deferrable constraint, so its undos are refused until a superuser has turned its check on for them', names[1])
        from watched w where current_setting('is_superuser') = 'off'
          and exists (select from pg_trigger where tgrelid = w.oid and tgfoid = 'unique_key_recheck'::regproc and tgenabled = 'O') order by 1)
      union all (select format('%s forces row security on its owner, so its undos are refused unless %I has BYPASSRLS', names[1], current_user)
        from watched where row_security_active(oid) order by 1)
      union all select format('%s has the trigger %s, which fires for replicas. An undo is refused if that changes a recorded row', names[1], tgname)
        from watched w join pg_trigger on tgrelid = w.oid where tgenabled in ('A', 'R') and not tgisinternal and tgname !~ '^[!~]unpick'
      union all select format('%s may be a queue. An undo would bring finished work back, and take back nothing that was sent. If so, exclude it', names[1])
        from watched where names[1] ~* '(^|[._])(outbox|jobs?|queue)($|_)'
      union all select format('The materialized view %s needs a refresh after a repair', oid::regclass) from pg_class where relkind = 'm'
      union all select 'Large objects are not recorded' where exists (select from pg_largeobject_metadata)
      union all (select format('%s %s, and no DROP or ALTER is undone. Give no agent this role', rolname,
          case when rolsuper then 'is a superuser' else 'owns tables' end)
        from pg_roles r where rolcanlogin
          and exists (select from watched join pg_class using (oid) where pg_has_role(r.oid, relowner, 'member')) order by 1)
      """;

  public static Survey of(Sql sql, List<String> pools, List<String> excluded) throws SQLException {
    String with =
        """
        with given as (select ?::text[] as excluded, ?::text[] as new_pools, ?::text[] as new_excluded), every as (%s),
        watched as (select oid, names from every, given where unwatchable is null and not names && excluded)
        """
            .formatted(Installation.resource("tables.sql"));
    // A role or a table that was named earlier may have been dropped since.
    var newPools = new ArrayList<>(pools);
    var newExcluded = new ArrayList<>(excluded);
    Installation installed = Installation.find(sql);
    if (installed != null) {
      newPools.removeAll(installed.pools());
      newExcluded.removeAll(installed.excluded());
    }
    Object[] given = {excluded, newPools, newExcluded};
    var obstacles = new ArrayList<>(sql.texts(with + Installation.withParts(OBSTACLES), given));
    obstacles.addAll(Rights.lacking(sql));
    return new Survey(
        sql.number(with + "select count(*) from watched", given),
        obstacles,
        sql.texts(with + FAILING, given),
        sql.texts(with + UNREPAIRABLE, given));
  }
}
