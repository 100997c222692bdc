SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA unpick;
CREATE FUNCTION unpick.abridge(rel oid, old anyelement, new anyelement) RETURNS text[]
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  keys int2[] := (select conkey from pg_constraint where conrelid = rel and contype = 'p');
  same_key text;
  olds text;
  news text;
  slots text;
  images text[];
begin
  select string_agg(same, ' and ') filter (where attnum = any (keys)),
      string_agg(format(cell, '$1', attname, long), ', ' order by attnum),
      string_agg(format(cell, '$2', attname, long), ', ' order by attnum),
      string_agg(format('case when %s then %s end', long, attnum - 1), ', ')
    into same_key, olds, news, slots
    from pg_attribute,
      format('concat(($1).%1$I) = concat(($2).%1$I) collate "C"', attname) same,
      format('%L and stays and length(concat(($1).%I)) > 1024 and %s', attnum <> all (keys), attname, same) long,
      concat('case when num_nulls((%1$s).%2$I) = 1 then null when %3$s',
        ' then ''sha256:'' || encode(sha256(convert_to(unpick.legible(concat((%1$s).%2$I) collate "C"), ''UTF8'')), ''hex'')',
        ' else concat((%1$s).%2$I) end') cell
    where attrelid = rel and attnum > 0 and not attisdropped;
  execute format('select array[concat(row(%s)), concat(row(%s)), array_to_string(array[%s], '' '')] from (select %s) key (stays)',
      olds, news, slots, coalesce(same_key, 'false'))
    into images using old, new;
  return images;
end $_$;
CREATE FUNCTION unpick.refuse(who text) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;
CREATE FUNCTION unpick.admitted() RETURNS text
    LANGUAGE sql STABLE
    RETURN CASE WHEN ((current_setting('session_replication_role'::text) = 'replica'::text) AND (SESSION_USER = 'test'::name)) THEN (SESSION_USER)::text WHEN ((SESSION_USER)::text = ANY ('{"odd one"}'::text[])) THEN unpick.refuse((SESSION_USER)::text) WHEN ((current_setting('unpick.principal'::text, true) || '~'::text) ^@ ANY ('{"odd one~"}'::text[])) THEN unpick.refuse(current_setting('unpick.principal'::text, true)) ELSE (SESSION_USER)::text END;
CREATE FUNCTION unpick.capture() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '3'
    SET bytea_output TO 'hex'
    SET lc_monetary TO 'C'
    AS $$
    declare
      said pg_catalog.text;
      nested pg_catalog.bool;
    begin
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      said := null;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        if nested
            or pg_catalog.octet_length(pg_catalog.current_query()) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(pg_catalog.current_query(), '%execute%') then
          said := unpick.statement();
        else
          said := pg_catalog.current_query();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin 
    insert into unpick.inbox (turn, xid, at, rel, role, label, receipts, statement, old, new, abridged, boot, began, old_tuple, new_tuple, shares_key)
    values (
      pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0'),
      pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid, unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      said, images[1], images[2], images[3], pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
      old.ctid, new.ctid, tg_nargs::boolean or nested); end;
          return new;
        end if;
      end if;
    insert into unpick.inbox (turn, xid, at, rel, role, label, receipts, statement, old, new, abridged, boot, began, old_tuple, new_tuple, shares_key)
    values (
      pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0'),
      pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid, unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      said, pg_catalog.concat(old), pg_catalog.concat(new), '', pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
      old.ctid, new.ctid, tg_nargs::boolean or nested);
      return new;
    end$$;
CREATE FUNCTION unpick.capture_plain() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
    declare
      said pg_catalog.text;
      nested pg_catalog.bool;
    begin
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      said := null;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        if nested
            or pg_catalog.octet_length(pg_catalog.current_query()) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(pg_catalog.current_query(), '%execute%') then
          said := unpick.statement();
        else
          said := pg_catalog.current_query();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin 
    insert into unpick.inbox (turn, xid, at, rel, role, label, receipts, statement, old, new, abridged, boot, began, old_tuple, new_tuple, shares_key)
    values (
      pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0'),
      pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid, unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      said, images[1], images[2], images[3], pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
      old.ctid, new.ctid, tg_nargs::boolean or nested); end;
          return new;
        end if;
      end if;
    insert into unpick.inbox (turn, xid, at, rel, role, label, receipts, statement, old, new, abridged, boot, began, old_tuple, new_tuple, shares_key)
    values (
      pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0'),
      pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid, unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      said, pg_catalog.concat(old), pg_catalog.concat(new), '', pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
      old.ctid, new.ctid, tg_nargs::boolean or nested);
      return new;
    end$$;
CREATE FUNCTION unpick.describe(rel oid) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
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
    'name', (select t.names[1] from (select c.oid,
  array(
    select case s.nspname when 'public' then '' else s.nspname || '.' end || f.relname
    from pg_class f join pg_namespace s on s.oid = f.relnamespace
    where f.oid = any (c.oid || array(select relid::oid from pg_partition_ancestors(c.oid)))
    order by f.oid <> c.oid) collate "default" as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension' end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t where t.oid = rel),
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
$_$;
CREATE FUNCTION unpick.follow_ddl() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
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
end $_$;
CREATE FUNCTION unpick.guard() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
declare
  who pg_catalog.text := unpick.admitted();
begin
  return coalesce(new, old);
end $$;
CREATE FUNCTION unpick.image(anyelement) RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select concat($1)
$_$;
CREATE FUNCTION unpick.is_watched(rel oid) RETURNS boolean
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
select exists (
  select from (select c.oid,
  array(
    select case s.nspname when 'public' then '' else s.nspname || '.' end || f.relname
    from pg_class f join pg_namespace s on s.oid = f.relnamespace
    where f.oid = any (c.oid || array(select relid::oid from pg_partition_ancestors(c.oid)))
    order by f.oid <> c.oid) collate "default" as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension' end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t, unpick.installation i
  where t.oid = rel and t.unwatchable is null and not t.names && i.excluded)
$_$;
CREATE FUNCTION unpick.keep_trigger(target regclass, called text, fires text, runs regproc, argument text DEFAULT NULL::text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  if not exists (select from pg_trigger where (tgrelid, tgname, tgfoid, tgnargs) = (target, called, runs, num_nonnulls(argument))) then
    execute format('create or replace trigger %I %s execute function %s(%s)', called, format(fires, target), runs, argument);
  end if;
  if exists (select from pg_trigger where (tgrelid, tgname) = (target, called) and tgenabled <> 'A') then
    execute format('alter table only %s enable always trigger %I', target, called);
  end if;
end $$;
CREATE FUNCTION unpick.legible(given text) RETURNS text
    LANGUAGE plpgsql STABLE STRICT
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  perform convert_to(given, 'UTF8');
  return given;
exception when untranslatable_character or character_not_in_repertoire then
  return regexp_replace(given, '[^[:ascii:]]', '?', 'g');
end $$;
CREATE FUNCTION unpick.mark(what text, number bigint) RETURNS void
    LANGUAGE sql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  insert into unpick.inbox (turn, xid, at, statement, new, boot, began)
    values (pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), what, number::text,
      pg_postmaster_start_time(), now())
$$;
CREATE FUNCTION unpick.path_of(rel oid) RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select concat_ws(', ', 'pg_catalog', relnamespace::regnamespace,
    (select nullif(reset_val, '') from pg_settings where name = 'search_path'),
    (select string_agg(quote_ident(nspname), ', ' order by n.oid) from pg_namespace n
      where nspname !~ '^(pg_.*|information_schema|unpick)$' and not exists (
        select from (select nspowner union select grantee from aclexplode(nspacl) where privilege_type = 'CREATE') may (who)
          left join pg_roles r on r.oid = who
        where r.oid is null or not (rolname = 'pg_database_owner' or pg_has_role(r.oid, relowner, 'member')))),
    'pg_temp')
  from pg_class where oid = rel
$_$;
CREATE FUNCTION unpick.rechecks(rel regclass, state "char") RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select 'alter table only ' || rel || string_agg(format(' enable %s trigger %I', case state when 'O' then 'always' end, tgname), ',')
  from pg_trigger where tgrelid = rel and tgfoid = 'unique_key_recheck'::regproc and tgenabled = state
$$;
CREATE FUNCTION unpick.refuse_truncate() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise feature_not_supported using
    message = format('Unpick could not undo a TRUNCATE of %I', tg_table_name), hint = 'Use DELETE.';
end $$;
CREATE FUNCTION unpick.statement() RETURNS text
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lc_messages TO 'C'
    AS $_$
declare
  said text;
  caller text;
  stamp text := extract(epoch from statement_timestamp());
begin
  get diagnostics caller = pg_context;
  caller := substr(caller, nullif(strpos(caller, E'\nSQL '), 0) + 1);
  if caller ^@ 'SQL statement "' then
    said := 'do;' || split_part(split_part(substr(caller, 16) || E'\nPL/', E'"\nPL/', 1), E'"\nSQL ', 1);
  elsif caller is not null then
    select 'do;' || string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n;') into said
      from pg_proc where proname = split_part(caller, '"', 2)::name;
  elsif stamp = current_setting('unpick.said', true) then
    return '=';
  else
    said := current_query();
    if left(said, 4096) ilike '%execute%' then
      select coalesce('do;' || string_agg(statement || E'\n;', ''), '') || said into said
        from pg_prepared_statements where lower(name) in (
          select lower(btrim(word[1], '"')) from regexp_matches(said, $r$\mexecute\s+("[^"]+"|[^\s(;]+)$r$, 'gi') word);
    end if;
  end if;
  if said is null or octet_length(said) > 4 << 20 then
    return '?';
  elsif length(left(said, 4097)) > 4096 then
    stamp := case when caller is null then stamp else hashtextextended(said, 0)::text end;
    if stamp = current_setting('unpick.said', true) then
      return '=';
    end if;
    perform set_config('unpick.said', stamp, true);
  end if;
  return said;
end $_$;
CREATE FUNCTION unpick.take_turn() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  perform unpick.mark('turn', 0);
  return null;
end $$;
CREATE FUNCTION unpick.watch(target regclass, converted boolean) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  kind "char" := (select relkind from (select c.oid,
  array(
    select case s.nspname when 'public' then '' else s.nspname || '.' end || f.relname
    from pg_class f join pg_namespace s on s.oid = f.relnamespace
    where f.oid = any (c.oid || array(select relid::oid from pg_partition_ancestors(c.oid)))
    order by f.oid <> c.oid) collate "default" as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension' end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t join pg_class using (oid) where oid = target);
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
end $_$;
CREATE FUNCTION unpick.ways_to(rel oid) RETURNS SETOF oid
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  with recursive ways (way) as (
    select rel
    union select above from ways, lateral (
      select inhparent from pg_inherits where inhrelid = way
      union select ev_class from pg_depend join pg_rewrite r on (classid, objid) = (r.tableoid, r.oid)
        where (refclassid, refobjid) = ('pg_class'::regclass, way)) next (above))
  table ways
$$;
SET default_tablespace = '';
CREATE TABLE public.bills (
    id integer NOT NULL
)
PARTITION BY RANGE (id);
SET default_table_access_method = heap;
CREATE TABLE public.bills_0 (
    id integer NOT NULL
);
CREATE TABLE public.docs (
    id integer NOT NULL,
    tag text,
    sum text,
    body text
);
CREATE TABLE public.items (
    id integer NOT NULL,
    stock integer,
    price numeric,
    at timestamp with time zone,
    note text,
    raw bytea
);
CREATE TABLE public.log (
    line text
);
CREATE TABLE public.notes (
    id integer NOT NULL,
    bill integer
);
CREATE TABLE unpick.exposures (
    repair bigint NOT NULL,
    rel regclass NOT NULL,
    name text NOT NULL,
    columns text[] NOT NULL,
    keys text[] NOT NULL,
    since bigint NOT NULL,
    until bigint NOT NULL
);
CREATE TABLE unpick.inbox (
    turn bigint,
    xid xid8,
    at timestamp with time zone,
    rel regclass,
    role text,
    label text,
    receipts text,
    statement text,
    old text,
    new text,
    abridged text,
    boot timestamp with time zone,
    began timestamp with time zone,
    old_tuple tid,
    new_tuple tid,
    shares_key boolean
);
ALTER TABLE ONLY unpick.inbox REPLICA IDENTITY FULL;
CREATE TABLE unpick.installation (
    format integer NOT NULL,
    service text NOT NULL,
    journal bigint NOT NULL,
    pools text[] NOT NULL,
    excluded text[] NOT NULL,
    owner bigint
);
ALTER TABLE ONLY unpick.installation REPLICA IDENTITY FULL;
CREATE TABLE unpick.journal (
    last bigint NOT NULL,
    first bigint NOT NULL,
    reaches bigint,
    rows bytea NOT NULL,
    body bytea NOT NULL,
    format integer NOT NULL
);
ALTER TABLE ONLY unpick.journal ALTER COLUMN rows SET STORAGE EXTERNAL;
ALTER TABLE ONLY unpick.journal ALTER COLUMN body SET STORAGE EXTERNAL;
CREATE TABLE unpick.layouts (
    id bigint NOT NULL,
    rel regclass NOT NULL,
    oid oid NOT NULL,
    generation bigint NOT NULL,
    body jsonb NOT NULL,
    packed boolean DEFAULT false NOT NULL,
    dropped boolean DEFAULT false NOT NULL
);
CREATE TABLE unpick.rulings (
    number bigint NOT NULL,
    cancelled boolean NOT NULL,
    recast text,
    whole boolean DEFAULT true NOT NULL
);
CREATE TABLE unpick.steps (
    key text NOT NULL COLLATE pg_catalog."C",
    at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE unpick.unread (
    turn bigint,
    xid xid8,
    at timestamp with time zone,
    rel regclass,
    role text,
    label text,
    receipts text,
    statement text,
    old text,
    new text,
    abridged text,
    boot timestamp with time zone,
    began timestamp with time zone,
    old_tuple tid,
    new_tuple tid,
    shares_key boolean
);
ALTER TABLE ONLY unpick.unread REPLICA IDENTITY FULL;
ALTER TABLE ONLY public.bills ATTACH PARTITION public.bills_0 DEFAULT;
INSERT INTO public.docs VALUES (1, 'bad', 'sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608', 'xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx');
INSERT INTO public.docs VALUES (2, 'bad', 'sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608', 'xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx');
INSERT INTO public.items VALUES (5, 1, 0, NULL, '', NULL);
INSERT INTO public.items VALUES (1, 75, 2.5, '2020-02-03 04:05:06+00', NULL, '\x00ff');
INSERT INTO public.items VALUES (6, 1, 0, NULL, '', NULL);
INSERT INTO public.items VALUES (2, 75, 2.5, '2020-02-03 04:05:06+00', NULL, '\x00ff');
INSERT INTO public.log VALUES ('a');
INSERT INTO public.log VALUES ('a');
INSERT INTO public.log VALUES (NULL);
INSERT INTO public.log VALUES ('a');
INSERT INTO public.log VALUES (NULL);
INSERT INTO unpick.inbox VALUES (31158832, '748', '2027-01-09 23:59:02.025108+00', NULL, NULL, NULL, NULL, 'layout', NULL, '1799539142024596', NULL, '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:01.971159+00', NULL, NULL, NULL);
INSERT INTO unpick.inbox VALUES (31176160, '748', '2027-01-09 23:59:02.058247+00', NULL, NULL, NULL, NULL, 'layout', NULL, '1799539142057966', NULL, '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:01.971159+00', NULL, NULL, NULL);
INSERT INTO unpick.inbox VALUES (31179112, '749', '2027-01-09 23:59:02.069504+00', 'public.docs', 'bot', NULL, NULL, 'update docs set tag = ''bad'' where id = 2', '(2,v1,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx)', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx)', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.068686+00', '(0,2)', '(0,5)', false);
INSERT INTO unpick.inbox VALUES (31179784, '750', '2027-01-09 23:59:02.070915+00', 'public.items', 'bot', NULL, NULL, 'update items set stock = stock - 30, note = null where id = 2', '(2,100,2.5,"2020-02-03 04:05:06+00","""t\\ea"", é","\\x00ff")', '(2,70,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.070421+00', '(0,2)', '(0,12)', false);
INSERT INTO unpick.inbox VALUES (31180248, '751', '2027-01-09 23:59:02.071671+00', 'public.items', 'bot', NULL, NULL, NULL, '(4,100,2.5,"2020-02-03 04:05:06+00","""t\\ea"", é","\\x00ff")', '', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.071321+00', '(0,4)', NULL, false);
INSERT INTO unpick.inbox VALUES (31180624, '752', '2027-01-09 23:59:02.072399+00', 'public.items', 'bot', NULL, NULL, 'update items set stock = 1, price = 0, note = '''' where id = 6', '(6,,1000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000,,,)', '(6,1,0,,"",)', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.072076+00', '(0,6)', '(0,13)', false);
INSERT INTO unpick.inbox VALUES (31181192, '753', '2027-01-09 23:59:02.072891+00', 'public.log', 'bot', NULL, NULL, NULL, '', '(a)', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.072671+00', NULL, '(0,4)', false);
INSERT INTO unpick.inbox VALUES (31181384, '753', '2027-01-09 23:59:02.072976+00', 'public.log', 'bot', NULL, NULL, NULL, '', '()', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.072671+00', NULL, '(0,5)', false);
INSERT INTO unpick.inbox VALUES (31181688, '754', '2027-01-09 23:59:02.074362+00', 'public.items', 'clerk', NULL, NULL, 'update items set stock = stock + 5 where id = 2', '(2,70,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")', '(2,75,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.073325+00', '(0,12)', '(0,14)', false);
INSERT INTO unpick.inbox VALUES (31182144, '755', '2027-01-09 23:59:02.075459+00', 'public.docs', 'clerk', NULL, NULL, 'update docs set body = body where id = 2', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx)', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx)', '', '2027-01-09 23:58:58.863963+00', '2027-01-09 23:59:02.074828+00', '(0,5)', '(0,6)', false);
INSERT INTO unpick.installation VALUES (3, 'shop', 1799539139814130, '{pool}', '{}', 1893456000004800);
INSERT INTO unpick.journal VALUES (2, 1, NULL, '\x606c5f88fca0151c', '\x780163bccbcac0f8eddab39b7ba7ce649ebd13427325e7a41665330001e38ba643602906464646a644a008d33da086b3bf200a5fdf83d07cf929290af979a9602d4b9f1c046b01e93064606433343000b20c18d98cf44c1918758c0c8c0c740d8c740d8c150c4cac0c4cad0cccb40d0c181885954a6252139574145e323230f2c4541818a4a5016d656004002186318d', 3);
INSERT INTO unpick.journal VALUES (3, 3, 2, '\xfca0151c', '\x7801637ec8cac0b86bc1da5b7ba7ce64fe316f0598e628492d2e61606062605cfae4e04d900c23232393210323930123239ba18101239b919e2903a38e91819181ae8191ae81b18281899581a9958199b6810103a3b052494c6aa2928ec24b4606469e980a0383b434064646060600af971ccb', 3);
INSERT INTO unpick.journal VALUES (10, 4, NULL, '\x8411ea80606c5f883697dd02a4faf41dfca0151cbe79b1c7', '\x7801edd8b94ac4501406e07332312ed8f90262eb8c9cdc9b65329d2fe0134c93ccdc2028082a62ad9d859d88602bd8dabb772a880816ee22eee023089e4c149c81c166ca93e666e1dc3ff920cd6f3f75016eec6f5fedacac15f6d6f3d549a666810fdcda3db8cc1e20a2e502da732ea293c4755cc699f158f941459948ab7a58f6132f885c157961a48d6f929482a8a6753908d348bb264c139d2863a25ae0a7358f02e3a97a39a032e0d9e8bc1c22200222200222200222200222200222200222200222d021014004ec7ae6c2e3f2222f3a4e4f5a0a8f8da7a6c2c3718910ed90d051233e605191a212a912e941f22ae457281826021c189aad9a78a838f89e65f457e789d2142cb4b939714a9ab84b715e38f8fc260f3cbe6a170c68696ce46691ed129b027fe300ba5f39e3fa21dffbf6ae5d06b7393ebf11773ae88cc5637cc22f98e90014d0b2017bde789fcdd77c7effb1791feb6de1b0d10af1045a310ffdb9c157d0fbced3f75ff9d4e267bef6d526cdf444f6185b90335e36f6ff31e6c1df0fe5dc9f4fe8fbe0a8d5a59d467d75b498af7fa25a0aacacbb0229af3af43fc9362220022220022220022220022220022220022220021d16002c007e03989e311a', 3);
INSERT INTO unpick.layouts VALUES (1799539139829553, 'public.docs', 16391, 1799539139829553, '{"key": [0], "name": "docs", "reacts": false, "aliases": ["docs"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "tag", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "sum", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "body", "slot": 3, "type": 25, "scale": null, "generated": false}], "parents": []}', true, false);
INSERT INTO unpick.layouts VALUES (1799539139834405, 'public.items', 16398, 1799539139834405, '{"key": [0], "name": "items", "reacts": false, "aliases": ["items"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "stock", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "price", "slot": 2, "type": 1700, "scale": -1, "generated": false}, {"name": "at", "slot": 3, "type": 1184, "scale": null, "generated": false}, {"name": "note", "slot": 4, "type": 25, "scale": null, "generated": false}, {"name": "raw", "slot": 5, "type": 17, "scale": null, "generated": false}], "parents": []}', true, false);
INSERT INTO unpick.layouts VALUES (1799539139838312, 'public.log', 16405, 1799539139838312, '{"key": [], "name": "log", "reacts": false, "aliases": ["log"], "columns": [{"name": "line", "slot": 0, "type": 25, "scale": null, "generated": false}], "parents": []}', true, false);
INSERT INTO unpick.layouts VALUES (1799539142024596, 'public.bills_0', 16504, 1799539142024596, '{"key": [0], "name": "bills_0", "reacts": false, "aliases": ["bills", "bills_0"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}], "parents": []}', false, false);
INSERT INTO unpick.layouts VALUES (1799539142057966, 'public.notes', 16511, 1799539142057966, '{"key": [0], "name": "notes", "reacts": false, "aliases": ["notes"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "bill", "slot": 1, "type": 23, "scale": 0, "generated": false}], "parents": [{"name": "bills_0", "slots": [1]}]}', false, false);
INSERT INTO unpick.rulings VALUES (2, true, NULL, true);
INSERT INTO unpick.steps VALUES ('6dc8d23ecc7db61.1-6ba169463088a-5212de8a29700dfb.1@0', '2027-01-09 23:59:01.51308+00');
ALTER TABLE ONLY public.bills
    ADD CONSTRAINT bills_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.bills_0
    ADD CONSTRAINT bills_0_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.docs
    ADD CONSTRAINT docs_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.items
    ADD CONSTRAINT items_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.notes
    ADD CONSTRAINT notes_pkey PRIMARY KEY (id);
ALTER TABLE ONLY unpick.exposures
    ADD CONSTRAINT exposures_pkey PRIMARY KEY (repair, rel);
ALTER TABLE ONLY unpick.journal
    ADD CONSTRAINT journal_pkey PRIMARY KEY (last);
ALTER TABLE ONLY unpick.layouts
    ADD CONSTRAINT layouts_pkey PRIMARY KEY (id);
ALTER TABLE ONLY unpick.rulings
    ADD CONSTRAINT rulings_pkey PRIMARY KEY (number);
ALTER TABLE ONLY unpick.steps
    ADD CONSTRAINT steps_pkey PRIMARY KEY (key);
CREATE INDEX inbox_xid_idx ON unpick.inbox USING btree (xid);
CREATE INDEX journal_last_idx ON unpick.journal USING btree (last) WHERE (reaches IS NOT NULL);
CREATE INDEX layouts_rel_id_idx ON unpick.layouts USING btree (rel, id);
ALTER INDEX public.bills_pkey ATTACH PARTITION public.bills_0_pkey;
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.bills_0 FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.bills_0 ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.docs FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.docs ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.items FOR EACH ROW EXECUTE FUNCTION unpick.capture();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.log FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.log ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.notes FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.notes ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.bills_0 FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.bills_0 ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.docs FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.docs ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.items FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.log FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.log ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.notes FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.notes ENABLE ALWAYS TRIGGER "!unpick truncate";
ALTER TABLE ONLY public.notes
    ADD CONSTRAINT notes_bill_fkey FOREIGN KEY (bill) REFERENCES public.bills(id);
CREATE EVENT TRIGGER unpick_ddl ON ddl_command_end
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_ddl ENABLE ALWAYS;
CREATE EVENT TRIGGER unpick_drop ON sql_drop
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_drop ENABLE ALWAYS;
CREATE EVENT TRIGGER unpick_rewrite ON table_rewrite
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_rewrite ENABLE ALWAYS;
