-- What the event triggers run. An installation defines it last, and has it do nothing until then.
create or replace function unpick.follow_ddl() returns event_trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
  callers text;
  refusal text;
begin
  get diagnostics callers = pg_context;
  if tg_tag in ('GRANT', 'CREATE FOREIGN TABLE', 'IMPORT FOREIGN SCHEMA') then
    select objection into refusal from (${TRUNCATERS}) t where recent limit 1;
    if found then
      raise feature_not_supported using message = refusal, hint = 'Leave TRUNCATE out of the grant, and of default privileges.';
    end if;
  end if;
  if tg_event = 'table_rewrite' then
    perform unpick.watch(pg_event_trigger_table_rewrite_oid(),
      case when pg_event_trigger_table_rewrite_reason() & 4 = 0 or unpick.only_casts(unpick.callers()) then 'rewrite' else 'conversion' end);
  elsif tg_event = 'sql_drop' then
    update unpick.layouts set dropped = true where rel = any (array(
      select objid from pg_event_trigger_dropped_objects() where object_type = 'table' and not is_temporary));
  elsif tg_tag like 'DROP %' or tg_tag = 'ALTER TYPE' then
    -- A cascade names no tables, but it has locked those that it changed.
    perform unpick.watch(relation, 'migration') from (
      select distinct relation from pg_locks
      where pid = pg_backend_pid() and locktype = 'relation' and mode = 'AccessExclusiveLock'
      -- A foreign table has triggers on its parents too.
      union select ftrelid from pg_foreign_table where tg_tag = 'DROP TRIGGER'
      -- A change to an enum or a composite type locks none.
      union select rel from unpick.layouts where tg_tag = 'ALTER TYPE'
        and (jsonb_path_exists(body, '$.columns.labels') or jsonb_path_exists(body, '$.columns.attributes'))) tables;
  else
    perform unpick.watch(rel, 'migration') from (
      with recursive changed (rel) as (
        select coalesce(t.tgrelid, r.ev_class, c.oid, objid) from pg_event_trigger_ddl_commands()
          left join pg_trigger t on classid = t.tableoid and objid = t.oid
          left join pg_rewrite r on classid = r.tableoid and objid = r.oid
          left join pg_class c on tg_tag = 'ALTER SCHEMA' and objid = c.relnamespace
        union select inhrelid from pg_inherits join changed on inhparent = rel),
      related (rel) as (
        select tgconstrrelid from pg_trigger join changed on tgrelid = rel where tg_tag like 'ALTER %'
          -- Turning on one of our triggers changes no other table.
          and strpos(callers, 'unpick.keep_trigger(regclass,') = 0
        union select inhrelid from pg_inherits join related on inhparent = rel)
      select rel from changed
      union select rel from unpick.layouts where tg_tag like any ('{ALTER%TABLE,%VIEW}') and jsonb_path_exists(body, '$.columns.attributes')
      -- No command names a partition that has been detached.
      union select rel from (select distinct on (rel) rel, body from unpick.layouts where not dropped order by rel, id desc) last
        where tg_tag = 'ALTER TABLE' and body ? 'ancestors'
          and jsonb_array_length(body -> 'ancestors') >= (select count(*) from pg_partition_ancestors(rel))
      union table related) tables;
  end if;
  if tg_event = 'ddl_command_end' then
    perform unpick.guard_rules();
  end if;
end $$;
