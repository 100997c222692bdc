-- What follows the tables through migrations.
create or replace function unpick.is_watched(rel oid) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
select exists (
  select from (${TABLES}) t, unpick.installation i
  where t.oid = rel and t.unwatchable is null and not t.names && i.excluded)
$$;

-- The tables that would be recorded if the installation's role had their owners' rights.
create or replace function unpick.out_of_reach() returns setof text language sql stable set search_path = pg_catalog, pg_temp as $$
  select t.names[1] from (${TABLES}) t, unpick.installation i where t.unwatchable ^@ 'it belongs to the role' and not t.names && i.excluded order by 1
$$;

-- PostgreSQL checks deferrable unique and exclusion constraints by triggers that are off for a
-- replica. This gives the statement that turns on those in state O, or turns back those in state A.
create or replace function unpick.rechecks(rel regclass, state "char") returns text language sql stable set search_path = pg_catalog, pg_temp as $$
  select 'alter table only ' || rel || string_agg(format(' enable %s trigger %I', case state when 'O' then 'always' end, tgname), ',')
  from pg_trigger where tgrelid = rel and tgfoid = 'unique_key_recheck'::regproc and tgenabled = state
$$;

create or replace function unpick.has_locked(rel regclass) returns boolean language sql set search_path = pg_catalog, pg_temp as $$
  select exists (select from pg_locks where (pid, relation) = (pg_backend_pid(), rel) and mode in ('ShareRowExclusiveLock', 'AccessExclusiveLock'))
$$;

-- Makes or mends one trigger. In when it fires, %s stands for the table.
create or replace function unpick.keep_trigger(target regclass, called text, fires text, runs regproc, argument text default null)
returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not (select pg_has_role(relowner, 'usage') and has_schema_privilege(relnamespace, 'usage') from pg_class where oid = target) then
    return;
  end if;
  if not exists (select from pg_trigger where (tgrelid, tgname, tgfoid, tgnargs, tgqual is not null)
      = (target, called, runs, coalesce(cardinality(string_to_array(argument, ',')), 0), fires like '% when (%')) then
    execute format('create or replace trigger %I %s execute function %s(%s)', called, format(fires, target), runs, argument);
  end if;
  if exists (select from pg_trigger where (tgrelid, tgname) = (target, called) and tgenabled <> 'A') then
    execute format('alter table only %s enable always trigger %I', target, called);
  end if;
end $$;

-- Gives a table its triggers, and notes its columns if they have changed. Its own statements call
-- it again through the event trigger, so each step first looks whether it is still needed.
-- The cause is 'installation', 'migration', a 'rewrite' that is about to begin, or such a 'conversion' of values.
create or replace function unpick.watch(target regclass, cause text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  kind "char" := (select relkind from (${TABLES}) t join pg_class using (oid) where oid = target);
  watched boolean := kind is not null and unpick.is_watched(target);
  recorded boolean := exists (
    select from pg_trigger where tgrelid = target and tgname = '!unpick' and tgfoid <> 'unpick.guard'::regproc);
  on_write regproc := 'unpick.guard';
  on_truncate regproc := 'unpick.guard';
  deferring boolean := watched and exists (select from pg_constraint where conrelid = target and contype = 'p' and condeferrable);
  is_source boolean := watched and exists (
    select from unpick.rules where jsonb_path_query_array(body, '$.derive.joins.table') @> to_jsonb(unpick.name_of(target)));
  rewriting boolean := cause in ('rewrite', 'conversion');
  had_condition boolean := (select tgqual is not null from pg_trigger where (tgrelid, tgname) = (target, '!unpick'));
  -- An upgrade must lock no table, and nor must a migration that has not.
  notes_names boolean := watched and case when had_condition is null or unpick.has_locked(target)
      or cause = 'installation' and (select xmin from pg_proc where oid = 'unpick.note_name'::regproc) <> pg_current_xact_id()::xid
    then (select pools <> '{}' from unpick.installation) else had_condition end;
begin
  if kind is null then
    return;
  elsif watched then
    on_truncate := 'unpick.refuse_truncate';
    select case when bool_and(typtype = 'e' or atttypid = any ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb}'::regtype[]))
        then 'unpick.capture_plain'
        -- The text of a regclass and its like depends on the path, also inside another type.
        when bool_and((select typtype in ('b', 'e') and typname !~ '^reg' from pg_type
          where oid = coalesce(nullif(t.typelem, 0), nullif(t.typbasetype, 0), t.oid)) and (t.typtype <> 'd' or t.typcategory <> 'A'))
        then 'unpick.capture_dated' else 'unpick.capture' end
      into on_write from pg_attribute join pg_type t on t.oid = atttypid where attrelid = target and attnum > 0;
    -- An upgrade must lock no table, and the trigger that it has is right for any.
    if on_write <> 'unpick.capture'::regproc and exists (select from pg_trigger where (tgrelid, tgfoid) = (target, 'unpick.capture'::regproc))
        and not unpick.has_locked(target) then
      on_write := 'unpick.capture';
    end if;
  end if;
  if not rewriting then
    if kind = 'r' then
      perform unpick.keep_trigger(target, '!unpick', 'after insert or update or delete on %s for each row' || case when notes_names then
          $when$ when (case when current_setting('unpick.writer', true) = concat('as ', current_setting('unpick.principal', true))
            then true else unpick.note_name() end)$when$ else '' end, on_write,
        case when deferring then 'deferrable_key' when is_source then 'read, by_rules' end);
      if deferring then
        perform unpick.keep_trigger(target, '~unpick',
          'after insert or update or delete on %s for each row when (current_setting(''unpick.turn'', true) is distinct from ''due'')',
          'unpick.take_turn');
      elsif watched and exists (select from pg_trigger where (tgrelid, tgname) = (target, '~unpick')) then
        execute format('drop trigger "~unpick" on %s', target);
      end if;
      if watched then
        perform unpick.keep_witness(target);
      end if;
    else
      -- With a trigger for each row, postgres_fdw goes by addresses, which remote partitions share.
      perform unpick.keep_trigger(rel, case when rel = target then '!unpick' else '!unpick below' end,
          'before insert or update or delete on %s', on_write),
          case when not exists (select from pg_foreign_table where ftrelid = rel)
            then unpick.keep_trigger(rel, '!unpick truncate below', 'before truncate on %s', on_truncate) end
        from (with recursive family (rel) as (
          select target::oid union select inhparent from pg_inherits join family on inhrelid = rel) table family) family;
    end if;
    if kind = 'r' or current_setting('server_version_num')::int >= 160000 then
      perform unpick.keep_trigger(target, '!unpick truncate', 'before truncate on %s', on_truncate);
    end if;
  end if;
  -- An undo writes as a replica. An upgrade must lock no table, and leaves this to the first undo.
  if watched and not rewriting and unpick.rechecks(target, 'O') is not null and unpick.has_locked(target) then
    begin
      execute unpick.rechecks(target, 'O');
    exception when insufficient_privilege then -- Its undos are refused until a superuser has done it.
    end;
  end if;
  if watched or recorded then
    -- The rows of one that is no longer watched will change unseen, so what is known of them ends here.
    perform unpick.note_layout(target, case when watched then cause else 'conversion' end);
  end if;
end $$;
