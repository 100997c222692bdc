-- What follows the tables through migrations.
create or replace function unpick.is_watched(rel oid) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
select exists (
  select from (${TABLES}) t, unpick.installation i
  where t.oid = rel and t.unwatchable is null and not t.names && i.excluded)
$$;

create or replace function unpick.describe(rel oid) returns jsonb language sql stable set search_path = pg_catalog, pg_temp as $$
  with family as (select rel as oid union select relid from pg_partition_ancestors(rel)),
  -- The keys to a parent's partitions are only on the table that declared them, whose columns may have other numbers.
  declared as (
    select conname, conrelid, conkey, confrelid, confkey from pg_constraint where conrelid = any (array(table family)) and contype = 'f'),
  renumbered (conrelid, conkey, own) as materialized (
    select conrelid, conkey, array(
      select mine.attnum from unnest(conkey) with ordinality k (number, place)
      join pg_attribute theirs on (theirs.attrelid, theirs.attnum) = (conrelid, number)
      join pg_attribute mine on (mine.attrelid, mine.attname) = (rel, theirs.attname) order by place)
    from declared group by conrelid, conkey),
  foreign_keys as (
    select distinct on (confrelid, confkey, own) conname, confrelid, confkey, own as conkey
    from declared join renumbered using (conrelid, conkey)
    order by confrelid, confkey, own, conrelid <> rel, conname)
  select jsonb_build_object(
    'name', (select t.names[1] from (${TABLES}) t where t.oid = rel),
    'aliases', array(select relname from pg_class join family using (oid) order by 1),
    'columns', array(
      select jsonb_build_object('slot', attnum - 1, 'name', attname, 'generated', attgenerated <> '', 'type', base::int8,
        'scale', case when base in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then 0
          when base = 'numeric'::regtype then case when (modifier - 4) & 2047 <= 18 then (modifier - 4) & 2047 else -1 end end)
        || case when base = 'numeric'::regtype and (modifier - 4) & 2047 between 19 and 1000
          then jsonb_build_object('places', (modifier - 4) & 2047) else '{}' end
        || case when t.typnamespace = 'pg_catalog'::regnamespace then '{}' else (
          with recursive within (type) as (
            select atttypid
            union select unnest(array[w.typbasetype, w.typelem]
                || array(select a.atttypid from pg_attribute a where a.attrelid = w.typrelid and a.attnum > 0)
                || array(select rngsubtype from pg_range where w.oid in (rngtypid, rngmultitypid)))
              from within join pg_type w on w.oid = type)
          select jsonb_strip_nulls(jsonb_build_object(
            'labels', (select jsonb_agg(enumlabel order by enumsortorder, enumlabel) from pg_enum where enumtypid in (table within)),
            'attributes', (select jsonb_agg(a.attnum order by a.attnum) from within join pg_type w on w.oid = type
              join pg_attribute a on a.attrelid = w.typrelid and a.attnum > 0 and not a.attisdropped)))) end
      from pg_attribute join pg_type t on t.oid = atttypid,
        lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
      where attrelid = rel and attnum > 0 and not attisdropped order by attnum),
    'key', array(select unnest(conkey) - 1 from pg_constraint where conrelid = rel and contype = 'p'),
    'parents', array(
      -- This runs for each pair of partitions, so it cannot afford to get the name from tables.sql.
      select jsonb_build_object('name', (
          select case nspname when 'public' then '' else nspname || '.' end || relname
          from pg_class c join pg_namespace n on n.oid = relnamespace where c.oid = f.confrelid))
        || case when f.confkey @> p.conkey and not exists (
            select from pg_attribute
            join (select attnum, atttypid from pg_attribute where attrelid = rel) own (number, type) on number = f.conkey[array_position(f.confkey, attnum)]
            where attrelid = f.confrelid and attnum = any (p.conkey) and (not (select collisdeterministic from pg_collation where oid = attcollation)
              or own.type <> atttypid and own.type <> all ('{int2,int4,int8,text,varchar}'::regtype[])
              or atttypid <> all ('{bool,int2,int4,int8,text,varchar,uuid,bytea,date,timestamp,timestamptz}'::regtype[])))
          then jsonb_build_object('slots', array(select f.conkey[array_position(f.confkey, k)] - 1 from unnest(p.conkey) k))
          else jsonb_build_object('slots', array(select unnest(f.conkey) - 1), 'sought', array(select unnest(f.confkey) - 1)) end
      from foreign_keys f left join pg_constraint p on p.conrelid = f.confrelid and p.contype = 'p'
      where (select relkind from pg_class where oid = f.confrelid) = 'r' order by f.conname),
    'reacts', exists (select from pg_rewrite where ev_class = rel) or exists (
      select from pg_trigger where tgrelid = rel and not tgisinternal and tgtype & 16 <> 0 and tgname !~ '^[!~]unpick'))
$$;

-- PostgreSQL checks deferrable unique and exclusion constraints by triggers that are off for a
-- replica. This gives the statement that turns on those in state O, or turns back those in state A.
create or replace function unpick.rechecks(rel regclass, state "char") returns text language sql stable set search_path = pg_catalog, pg_temp as $$
  select 'alter table only ' || rel || string_agg(format(' enable %s trigger %I', case state when 'O' then 'always' end, tgname), ',')
  from pg_trigger where tgrelid = rel and tgfoid = 'unique_key_recheck'::regproc and tgenabled = state
$$;

-- Makes or mends one trigger. In when it fires, %s stands for the table.
create or replace function unpick.keep_trigger(target regclass, called text, fires text, runs regproc, argument text default null)
returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if not exists (select from pg_trigger where (tgrelid, tgname, tgfoid, tgnargs) = (target, called, runs, num_nonnulls(argument))) then
    execute format('create or replace trigger %I %s execute function %s(%s)', called, format(fires, target), runs, argument);
  end if;
  if exists (select from pg_trigger where (tgrelid, tgname) = (target, called) and tgenabled <> 'A') then
    execute format('alter table only %s enable always trigger %I', target, called);
  end if;
end $$;

-- Gives a table its triggers, and notes its columns if they have changed. Its own statements call
-- it again through the event trigger, so each step first looks whether it is still needed.
create or replace function unpick.watch(target regclass, converted boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  kind "char" := (select relkind from (${TABLES}) t join pg_class using (oid) where oid = target);
  watched boolean := kind is not null and unpick.is_watched(target);
  recorded boolean := exists (
    select from pg_trigger where tgrelid = target and tgname = '!unpick' and tgfoid <> 'unpick.guard'::regproc);
  on_write regproc := 'unpick.guard';
  on_truncate regproc := 'unpick.guard';
  deferring boolean := watched and exists (select from pg_constraint where conrelid = target and contype = 'p' and condeferrable);
  described jsonb;
  earlier unpick.layouts;
  next_id bigint;
begin
  if kind is null then
    return;
  elsif watched then
    on_truncate := 'unpick.refuse_truncate';
    select case when bool_and(typtype = 'e' or atttypid = any ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb}'::regtype[]))
        then 'unpick.capture_plain' else 'unpick.capture' end
      into on_write from pg_attribute join pg_type t on t.oid = atttypid where attrelid = target and attnum > 0;
  end if;
  if not converted then
    if kind = 'r' then
      perform unpick.keep_trigger(target, '!unpick', 'after insert or update or delete on %s for each row', on_write,
        case when deferring then 'deferrable_key' end);
      if deferring then
        perform unpick.keep_trigger(target, '~unpick', 'after insert or update on %s for each row', 'unpick.take_turn');
      elsif exists (select from pg_trigger where (tgrelid, tgname) = (target, '~unpick')) then
        execute format('drop trigger "~unpick" on %s', target);
      end if;
    else
      -- With a trigger for each row, postgres_fdw goes by addresses, which remote partitions share.
      perform unpick.keep_trigger(rel, case when rel = target then '!unpick' else '!unpick below' end,
          'before insert or update or delete on %s', on_write)
        from (with recursive family (rel) as (
          select target::oid union select inhparent from pg_inherits join family on inhrelid = rel) table family) family;
    end if;
    if kind = 'r' or current_setting('server_version_num')::int >= 160000 then
      perform unpick.keep_trigger(target, '!unpick truncate', 'before truncate on %s', on_truncate);
    end if;
  end if;
  -- An undo writes as a replica. An upgrade must lock no table, and leaves this to the first undo.
  if watched and not converted and unpick.rechecks(target, 'O') is not null and exists (
      select from pg_locks where (pid, relation) = (pg_backend_pid(), target) and mode in ('ShareRowExclusiveLock', 'AccessExclusiveLock')) then
    execute unpick.rechecks(target, 'O');
  end if;
  if not watched then
    if not recorded then
      return;
    end if;
    -- Its rows will change unseen, so what is known of them ends here.
    converted := true;
  end if;
  for locked in 0..1 loop
    described := unpick.describe(target);
    select * into earlier from unpick.layouts where rel = target and not dropped order by id desc limit 1;
    exit when locked = 1 or described = earlier.body;
    -- A change to one of its types must not pass a migration of the table that is yet to commit.
    execute format('lock table only %s in access share mode', target);
  end loop;
  if converted or described is distinct from earlier.body or earlier.oid <> target then
    converted := converted or earlier.id is null or earlier.body -> 'key' <> described -> 'key'
      or earlier.oid <> target and exists (
        select from unnest('{$.columns.slot,$.columns.name}'::jsonpath[]) path
        where jsonb_path_query_array(earlier.body, path) <> jsonb_path_query_array(described, path))
      -- A row with no key goes by its values, so it outlasts only a new column that is null.
      or described -> 'key' = '[]' and (
        not jsonb_path_query_array(earlier.body, '$.columns.slot') <@ jsonb_path_query_array(described, '$.columns.slot')
        or exists (select from pg_attribute where attrelid = target and atthasmissing
          and not jsonb_path_query_array(earlier.body, '$.columns.slot') @> to_jsonb(attnum - 1)))
      or exists (
        select from jsonb_array_elements(earlier.body -> 'columns') a join jsonb_array_elements(described -> 'columns') b on a -> 'slot' = b -> 'slot'
        where not b -> 'labels' @> (a -> 'labels') and (described -> 'key' = '[]' or described -> 'key' @> (b -> 'slot')
            or jsonb_array_length(a -> 'labels') <> jsonb_array_length(b -> 'labels')
            or (select typtype from pg_type where oid = (b ->> 'type')::oid) <> 'e')
          -- A renamed value is followed, for as long as no label has meant two.
          or exists (
            select from jsonb_array_elements(b -> 'labels') label, unpick.layouts l, jsonb_array_elements(l.body -> 'columns') c
            where not a -> 'labels' @> label and (l.rel, l.generation, c -> 'slot') = (target, earlier.generation, b -> 'slot')
              and c -> 'labels' @> label)
          or a -> 'attributes' <> b -> 'attributes'
          or a - '{name,labels,attributes,places}'::text[] <> b - '{name,labels,attributes,places}'::text[]
            and not array[(a ->> 'type')::oid, (b ->> 'type')::oid] <@ '{text,varchar}'::regtype[]::oid[]
            -- A restore gives the table and the users' own types new oids.
            and not (earlier.oid <> target and least((a ->> 'type')::bigint, (b ->> 'type')::bigint) >= 16384));
    -- Ids follow the time, so that no later installation repeats one.
    loop
      select greatest(extract(epoch from clock_timestamp()) * 1e6, max(id) + 1) into next_id from unpick.layouts;
      insert into unpick.layouts values (next_id, target, target, case when converted then next_id else earlier.generation end, described)
        on conflict do nothing;
      exit when found;
    end loop;
    perform unpick.mark('layout', next_id);
  end if;
end $$;

create or replace function unpick.follow_ddl() returns event_trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
  callers text;
begin
  if tg_event = 'table_rewrite' then
    if pg_event_trigger_table_rewrite_reason() & 4 <> 0 or pg_event_trigger_table_rewrite_reason() & 2 <> 0
        and unpick.describe(pg_event_trigger_table_rewrite_oid()) -> 'key' = '[]' then
      perform unpick.watch(pg_event_trigger_table_rewrite_oid(), true);
    end if;
  elsif tg_event = 'sql_drop' then
    update unpick.layouts set dropped = true where rel = any (array(
      select objid from pg_event_trigger_dropped_objects() where object_type = 'table' and not is_temporary));
  elsif tg_tag like 'DROP %' or tg_tag = 'ALTER TYPE' then
    -- A cascade names no tables, but it has locked those that it changed.
    perform unpick.watch(relation, false) from (
      select distinct relation from pg_locks
      where pid = pg_backend_pid() and locktype = 'relation' and mode = 'AccessExclusiveLock'
      -- A foreign table has triggers on its parents too.
      union select ftrelid from pg_foreign_table where tg_tag = 'DROP TRIGGER'
      -- A change to an enum or a composite type locks none.
      union select rel from unpick.layouts where tg_tag = 'ALTER TYPE'
        and (jsonb_path_exists(body, '$.columns.labels') or jsonb_path_exists(body, '$.columns.attributes'))) tables;
  else
    get diagnostics callers = pg_context;
    perform unpick.watch(rel, false) from (
      with recursive changed (rel) as (
        select coalesce(t.tgrelid, r.ev_class, c.oid, objid) from pg_event_trigger_ddl_commands()
          left join pg_trigger t on classid = t.tableoid and objid = t.oid
          left join pg_rewrite r on classid = r.tableoid and objid = r.oid
          left join pg_class c on tg_tag = 'ALTER SCHEMA' and objid = c.relnamespace
        union select inhrelid from pg_inherits join changed on inhparent = rel),
      related (rel) as (
        select tgconstrrelid from pg_trigger join changed on tgrelid = rel where tg_tag like any ('{ALTER %,CREATE TABLE,CREATE SCHEMA}')
          -- Turning on one of our triggers changes no other table.
          and strpos(callers, 'unpick.keep_trigger(regclass,') = 0
        union select inhrelid from pg_inherits join related on inhparent = rel)
      select rel from changed
      union select rel from unpick.layouts where tg_tag like any ('{ALTER%TABLE,%VIEW}') and jsonb_path_exists(body, '$.columns.attributes')
      union table related) tables;
  end if;
end $$;
