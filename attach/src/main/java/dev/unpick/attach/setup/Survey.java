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
      union all select format('%s is no superuser, which event triggers need', session_user)
        where current_setting('is_superuser') = 'off'
      union all select 'The database has a schema unpick of its own'
        where to_regnamespace('unpick') is not null
          and not exists (select from pg_tables where (schemaname, tablename) = ('unpick', 'installation'))
      union all select 'The encoding is SQL_ASCII, so values may not be text'
        where current_setting('server_encoding') = 'SQL_ASCII'
      union all select format('There is no table %s to exclude', name) from given, unnest(excluded) name
        where not exists (select from every where name = any (names))
      union all select format('There is no role %s to be a pool', name) from given, unnest(pools) name
        where not exists (select from pg_roles where rolname = name)
      union all select format('The publication %s is for all tables, so its subscribers would fail on the journal', pubname)
        from pg_publication where puballtables and to_regnamespace('unpick') is null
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
        with given as (select ?::text[] as pools, ?::text[] as excluded), every as (%s),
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
    return new Survey(
        sql.number(with + "select count(*) from watched", pools, excluded),
        sql.texts(with + OBSTACLES, newPools, newExcluded),
        sql.texts(with + FAILING, pools, excluded),
        sql.texts(with + UNREPAIRABLE, pools, excluded));
  }
}
