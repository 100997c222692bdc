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
CREATE TYPE unpick.entry AS (
	turn pg_lsn,
	at timestamp with time zone,
	boot timestamp with time zone,
	began timestamp with time zone,
	rel regclass,
	old_tuple tid,
	new_tuple tid,
	shares_key boolean,
	by_trigger boolean,
	role text,
	label text,
	receipts text,
	path text,
	statement text,
	old text,
	new text,
	abridged text
);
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
      format('%L and stays and length(concat(($1).%I)) > 1024 and %s', 
        -- The digest of an enum's value would change with its name.
        attnum <> all (keys) and (atttypid < 16384 or unpick.form_of(atttypid) = '{}'), attname, same) long,
      concat('case when num_nulls((%1$s).%2$I) = 1 then null when %3$s',
        ' then ''sha256:'' || encode(sha256(convert_to(unpick.legible(concat((%1$s).%2$I) collate "C"), ''UTF8'')), ''hex'')',
        ' else concat((%1$s).%2$I) end') cell
    where attrelid = rel and attnum > 0 and not attisdropped;
  execute format('select array[concat(row(%s)), concat(row(%s)), array_to_string(array[%s], '' '')] from (select %s) key (stays)',
      olds, news, slots, coalesce(same_key, 'false'))
    into images using old, new;
  return images;
end $_$;
CREATE FUNCTION unpick.add_rules(name text, rel text, body jsonb, needs jsonb, witness text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  called text := 'unpick.witness_' || md5(name);
begin
  insert into unpick.rules values (name, rel, body, needs, unpick.key_of(rel::regclass));
  if witness is not null then
    execute format($f$create function %s() returns trigger language plpgsql security definer
      set search_path = pg_catalog, pg_temp set datestyle = 'ISO' as %L$f$, called, witness);
    execute format('create constraint trigger "~unpick witness" after insert or update on %s
      initially deferred for each row execute function %s()', rel::regclass, called);
  end if;
end $_$;
CREATE FUNCTION unpick.admits_name(caller text) RETURNS boolean
    LANGUAGE sql
    RETURN CASE WHEN ((SESSION_USER)::text <> ALL ('{pool}'::text[])) THEN true WHEN (false AND (('as '::text || COALESCE(caller, ''::text)) = 'as '::text)) THEN (current_setting('session_replication_role'::text) = 'replica'::text) ELSE (COALESCE(NULLIF(current_setting('unpick.writer'::text, true), ''::text), set_config('unpick.writer'::text, ('as '::text || COALESCE(caller, ''::text)), true)) = ('as '::text || COALESCE(caller, ''::text))) END;
CREATE FUNCTION unpick.refuse(who text) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;
CREATE FUNCTION unpick.admitted() RETURNS text
    LANGUAGE sql STABLE
    RETURN CASE WHEN ((SESSION_USER = 'test'::name) AND (current_setting('session_replication_role'::text) = 'replica'::text)) THEN (SESSION_USER)::text WHEN ((SESSION_USER)::text = ANY ('{thief}'::text[])) THEN unpick.refuse((SESSION_USER)::text) WHEN ((current_setting('unpick.principal'::text, true) || '~'::text) ^@ ANY ('{thief~}'::text[])) THEN unpick.refuse(current_setting('unpick.principal'::text, true)) ELSE (SESSION_USER)::text END;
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
      caller pg_catalog.text := pg_catalog.current_setting('unpick.principal', true);
      said pg_catalog.text;
      nested pg_catalog.bool;
      change unpick.entry;
    begin
      if not unpick.admits_name(caller) then
        perform unpick.refuse_name();
      end if;
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        said := pg_catalog.current_query();
        if nested or pg_catalog.octet_length(said) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(said collate pg_catalog."C", '%execute%') then
          said := unpick.statement();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), null, said, images[1], images[2], images[3])::unpick.entry; end;
        else
          change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), null, said, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
        end if;
      else
        change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), null, null, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
      end if;
      if pg_catalog.pg_column_size(change) operator(pg_catalog.>) 1900 then
        perform unpick.enter_large(change);
      else
        insert into unpick.small_entries values (pg_catalog.pg_current_xact_id(), change);
      end if;
      return new;
    end$$;
CREATE FUNCTION unpick.capture_dated() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '3'
    SET bytea_output TO 'hex'
    SET lc_monetary TO 'C'
    AS $$
    declare
      caller pg_catalog.text := pg_catalog.current_setting('unpick.principal', true);
      said pg_catalog.text;
      nested pg_catalog.bool;
      change unpick.entry;
    begin
      if not unpick.admits_name(caller) then
        perform unpick.refuse_name();
      end if;
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        said := pg_catalog.current_query();
        if nested or pg_catalog.octet_length(said) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(said collate pg_catalog."C", '%execute%') then
          said := unpick.statement();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), pg_catalog.current_setting('search_path'), said, images[1], images[2], images[3])::unpick.entry; end;
        else
          change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), pg_catalog.current_setting('search_path'), said, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
        end if;
      else
        change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), null, null, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
      end if;
      if pg_catalog.pg_column_size(change) operator(pg_catalog.>) 1900 then
        perform unpick.enter_large(change);
      else
        insert into unpick.small_entries values (pg_catalog.pg_current_xact_id(), change);
      end if;
      return new;
    end$$;
CREATE FUNCTION unpick.capture_plain() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
    declare
      caller pg_catalog.text := pg_catalog.current_setting('unpick.principal', true);
      said pg_catalog.text;
      nested pg_catalog.bool;
      change unpick.entry;
    begin
      if not unpick.admits_name(caller) then
        perform unpick.refuse_name();
      end if;
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        said := pg_catalog.current_query();
        if nested or pg_catalog.octet_length(said) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(said collate pg_catalog."C", '%execute%') then
          said := unpick.statement();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), pg_catalog.current_setting('search_path'), said, images[1], images[2], images[3])::unpick.entry; end;
        else
          change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), pg_catalog.current_setting('search_path'), said, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
        end if;
      else
        change := row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs::boolean or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), null, null, pg_catalog.concat(old), pg_catalog.concat(new), '')::unpick.entry;
      end if;
      if pg_catalog.pg_column_size(change) operator(pg_catalog.>) 1900 then
        perform unpick.enter_large(change);
      else
        insert into unpick.small_entries values (pg_catalog.pg_current_xact_id(), change);
      end if;
      return new;
    end$$;
CREATE FUNCTION unpick.describe(rel oid) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  with family as (select rel as oid union select relid from pg_partition_ancestors(rel)),
  -- A key to a partitioned table has a copy for each partition, which is left out.
  foreign_keys as (
    select distinct on (confrelid, confkey, conkey) conname, confrelid, confkey, conkey from pg_constraint own
    where conrelid = rel and contype = 'f'
      and not exists (select from pg_constraint above where above.oid = own.conparentid and above.confrelid <> own.confrelid)
    order by confrelid, confkey, conkey, conname)
  select jsonb_build_object(
    'name', unpick.name_of(rel),
    'aliases', array(select relname from pg_class join family using (oid) order by 1),
    'columns', array(
      select jsonb_build_object('slot', attnum - 1, 'name', attname, 'generated', attgenerated <> '', 'type', base::int8,
        'scale', case when base in ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) then 0
          when base = 'numeric'::regtype then case when (modifier - 4) & 2047 <= 18 then (modifier - 4) & 2047 else -1 end end)
        || case when exists (select from unpick.touched o join family on o.rel = family.oid where o.name = attname)
          and unpick.may_touch(attrelid, attnum) then '{"generated": true, "touched": true}'::jsonb else '{}' end
        || case when modifier >= 0 then jsonb_build_object('modifier', modifier) else '{}' end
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
            'form', nullif(unpick.form_of(atttypid), '{}'),
            'attributes', (select jsonb_agg(a.attnum order by a.attnum) from within join pg_type w on w.oid = type
              join pg_attribute a on a.attrelid = w.typrelid and a.attnum > 0 and not a.attisdropped)))) end
      from pg_attribute join pg_type t on t.oid = atttypid,
        lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
      where attrelid = rel and attnum > 0 and not attisdropped order by attnum),
    'key', array(select unnest(conkey) - 1 from pg_constraint where conrelid = rel and contype = 'p'),
    'parents', array(
      select jsonb_build_object('name', unpick.name_of(f.confrelid))
        || case when (select relkind from pg_class where oid = f.confrelid) = 'p' then '{"partitioned": true}'::jsonb else '{}' end
        || case when f.confkey @> p.conkey and not exists (
            select from pg_attribute
            join (select attnum, atttypid from pg_attribute where attrelid = rel) own (number, type) on number = f.conkey[array_position(f.confkey, attnum)]
            where attrelid = f.confrelid and attnum = any (p.conkey) and (not (select collisdeterministic from pg_collation where oid = attcollation)
              or own.type <> atttypid and own.type <> all ('{int2,int4,int8,text,varchar}'::regtype[])
              or atttypid <> all ('{bool,int2,int4,int8,text,varchar,uuid,bytea,date,timestamp,timestamptz}'::regtype[])))
          then jsonb_build_object('slots', array(select f.conkey[array_position(f.confkey, k)] - 1 from unnest(p.conkey) k))
          else jsonb_build_object('slots', array(select unnest(f.conkey) - 1), 'sought', array(select unnest(f.confkey) - 1)) end
      from foreign_keys f left join pg_constraint p on p.conrelid = f.confrelid and p.contype = 'p'
      order by f.conname),
    'reacts', exists (select from pg_rewrite where ev_class = rel) or exists (
      select from pg_trigger where tgrelid = rel and not tgisinternal and tgtype & 16 <> 0 and tgname !~ '^[!~]unpick'))
    || coalesce((
      select jsonb_build_object('ancestors', jsonb_agg(jsonb_build_object('name', unpick.name_of(family.oid), 'slots', (
          select jsonb_object_agg(theirs.attnum - 1, mine.attnum - 1) from pg_attribute theirs join pg_attribute mine using (attname)
          where (theirs.attrelid, mine.attrelid) = (family.oid, rel) and theirs.attnum > 0 and not theirs.attisdropped))
        order by family.oid))
      from family where family.oid <> rel having count(*) > 0), '{}')
    || coalesce((select jsonb_build_object('rules', r.body) from unpick.rules r where to_regclass(r.rel) = describe.rel), '{}')
$$;
CREATE FUNCTION unpick.drop_rules() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
declare
  witness regproc;
begin
  delete from unpick.rules;
  for witness in select oid from pg_proc where pronamespace = 'unpick'::regnamespace and proname ^@ 'witness_' loop
    execute format('drop function %s cascade', witness);
  end loop;
end $$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE unpick.layouts (
    id bigint NOT NULL,
    rel regclass NOT NULL,
    oid oid NOT NULL,
    generation bigint NOT NULL,
    body jsonb NOT NULL,
    packed boolean DEFAULT false NOT NULL,
    dropped boolean DEFAULT false NOT NULL,
    filled jsonb
);
CREATE FUNCTION unpick.ends_generation(earlier unpick.layouts, described jsonb, rewritten boolean) RETURNS boolean
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select earlier.id is null or earlier.body -> 'key' <> described -> 'key'
    or earlier.oid <> earlier.rel and exists (
      select from unnest('{$.columns.slot,$.columns.name}'::jsonpath[]) path
      where jsonb_path_query_array(earlier.body, path) <> jsonb_path_query_array(described, path))
    -- A row with no key goes by its values, so it outlasts only a new column that is null.
    or described -> 'key' = '[]' and (
      not jsonb_path_query_array(earlier.body, '$.columns.slot') <@ jsonb_path_query_array(described, '$.columns.slot')
      or exists (select from pg_attribute where attrelid = earlier.rel and attnum > 0 and not attisdropped and (atthasmissing or rewritten)
        and not jsonb_path_query_array(earlier.body, '$.columns.slot') @> to_jsonb(attnum - 1)))
    or exists (
      select from jsonb_array_elements(earlier.body -> 'columns') a join jsonb_array_elements(described -> 'columns') b on a -> 'slot' = b -> 'slot',
        lateral (select described -> 'key' = '[]' or described -> 'key' @> (b -> 'slot')) k (names_rows)
      where not unpick.keeps_values(a, b, names_rows, rewritten, earlier.oid <> earlier.rel)
        or a -> 'labels' <> b -> 'labels' and (select count(*) from unpick.enums_in(a)) <> (select count(*) from unpick.enums_in(b))
        or (a ? 'form' or a -> 'labels' <> b -> 'labels') and exists (
          select from unpick.enums_in(a) was join unpick.enums_in(b) now using (place)
          where not now.labels @> was.labels and (now.opaque or jsonb_array_length(was.labels) <> jsonb_array_length(now.labels)
              or not a ? 'form' and not b -> 'form' ? 'labels')
            -- A renamed value is followed, for as long as no label has meant two.
            or exists (
              select from jsonb_array_elements(now.labels) label, unpick.layouts l, jsonb_array_elements(l.body -> 'columns') c, unpick.enums_in(c) once
              where not was.labels @> label and (l.rel, l.generation, c -> 'slot') = (earlier.rel, earlier.generation, b -> 'slot')
                and once.place = now.place and once.labels @> label)))
$_$;
CREATE FUNCTION unpick.enter_large(e unpick.entry) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  insert into unpick.inbox (xid, turn, at, boot, began, rel, old_tuple, new_tuple, shares_key, by_trigger, role, label, receipts, path, statement, old, new, abridged)
    values (pg_current_xact_id(), e.turn - '0/0', e.at, e.boot, e.began, e.rel, e.old_tuple, e.new_tuple, e.shares_key,
      e.by_trigger, e.role, e.label, e.receipts, e.path, e.statement, e.old, e.new, e.abridged);
end $$;
CREATE FUNCTION unpick.enums_in(described jsonb) RETURNS TABLE(labels jsonb, opaque boolean, place bigint)
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select it -> 'labels', it ? 'opaque', n
  from jsonb_path_query(coalesce(described -> 'form', described), 'strict $.** ? (exists (@.labels))') with ordinality found (it, n)
$_$;
CREATE FUNCTION unpick.fillings(earlier unpick.layouts) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '3'
    SET bytea_output TO 'hex'
    SET lc_monetary TO 'C'
    AS $_$
  select jsonb_object_agg(attnum - 1, array_to_string(attmissingval, '')) from pg_attribute
  where attrelid = earlier.rel and attnum > 0 and not attisdropped and attgenerated = ''
    and not jsonb_path_query_array(earlier.body, '$.columns.slot') @> to_jsonb(attnum - 1)
$_$;
CREATE FUNCTION unpick.follow_ddl() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lc_messages TO 'C'
    AS $_$
declare
  callers text;
  refusal text;
begin
  get diagnostics callers = pg_context;
  if tg_tag in ('GRANT', 'CREATE FOREIGN TABLE', 'IMPORT FOREIGN SCHEMA') then
    select objection into refusal from (select format('%s may truncate the foreign table %s, and on PostgreSQL 15 no revocation could stop that',
    case grantee when 0 then 'public' else grantee::regrole::text end, c.oid::regclass) as objection,
  age(c.xmin) <= 0 as recent
from pg_foreign_table join pg_class c on c.oid = ftrelid, aclexplode(relacl)
where privilege_type = 'TRUNCATE' and grantee <> relowner and current_setting('server_version_num')::int < 160000) t where recent limit 1;
    if found then
      raise feature_not_supported using message = refusal, hint = 'Leave TRUNCATE out of the grant, and of default privileges.';
    end if;
  end if;
  if tg_event = 'table_rewrite' then
    perform unpick.watch(pg_event_trigger_table_rewrite_oid(),
      case when pg_event_trigger_table_rewrite_reason() & 4 = 0 or unpick.only_casts(callers) then 'rewrite' else 'conversion' end);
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
end $_$;
CREATE FUNCTION unpick.form_of(type oid) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  t pg_type := (select pg_type from pg_type where oid = type and typnamespace <> 'pg_catalog'::regnamespace);
  form jsonb;
begin
  form := case
    when t.typtype = 'e' then jsonb_build_object('labels', array(select enumlabel from pg_enum where enumtypid = type order by enumsortorder))
    when t.typtype = 'd' then unpick.form_of(t.typbasetype)
    when t.typtype = 'c' then jsonb_build_object('fields', array(
      select unpick.form_of(atttypid) from pg_attribute where attrelid = t.typrelid and attnum > 0 and not attisdropped order by attnum))
    when t.typtype in ('r', 'm') then (
      select jsonb_build_object('opaque', true, 'labels', jsonb_path_query_array(unpick.form_of(rngsubtype), 'strict $.**.labels[*]'))
      from pg_range where type in (rngtypid, rngmultitypid))
    when t.typelem <> 0 then jsonb_build_object('element', unpick.form_of(t.typelem)) end;
  return case when jsonb_path_exists(form, 'strict $.**.labels[*]') then form else '{}' end;
end $_$;
CREATE FUNCTION unpick.guard() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
declare
  who pg_catalog.text := unpick.admitted();
begin
  return coalesce(new, old);
end $$;
CREATE FUNCTION unpick.guard_rules() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
declare
  missing text;
begin
  select case when to_regclass(rel) is null or not unpick.is_watched(to_regclass(rel)) then 'the table ' || name || ', and that it is recorded'
      -- Its layout keeps a key that is about to be added again. Without one, a row could be sent twice.
      when unpick.key_of(to_regclass(rel)) <> key and (unpick.key_of(to_regclass(rel)) <> '{}' or r.body ? 'send' or (
          select l.body -> 'key' = '[]' from unpick.layouts l where l.rel = to_regclass(r.rel) order by id desc limit 1))
        then 'the primary key of ' || name
      when exists (select from unpick.touched o where o.rel = to_regclass(r.rel) and needs ? o.name) then 'no column of ' || name || ' that they use to be touched'
      else (select format('the column %s.%s, of the type %s', name, need.key, need.value) from jsonb_each_text(needs) need
        where not exists (
          select from pg_attribute join pg_type t on t.oid = atttypid,
            lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
          where (attrelid, attname) = (to_regclass(rel), need.key) and need.value = case when base = any ('{int2,int4,int8,numeric}'::regtype[]) then 'number'
  when base = any ('{text,varchar}'::regtype[]) then 'text' else format_type(base, nullif(modifier, -1)) end)
        limit 1) end
    into missing from unpick.rules r order by 1 limit 1;
  if missing is not null then
    raise dependent_objects_still_exist using message = 'The rules of Unpick need ' || missing,
      hint = 'First run `unpick attach install --rules` with rules that do not.';
  end if;
end $$;
CREATE FUNCTION unpick.has_locked(rel regclass) RETURNS boolean
    LANGUAGE sql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select exists (select from pg_locks where (pid, relation) = (pg_backend_pid(), rel) and mode in ('ShareRowExclusiveLock', 'AccessExclusiveLock'))
$$;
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
    order by f.oid <> c.oid) collate "default" || (n.nspname || '.*')::text as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension'
    when exists (select from pg_depend where classid = n.tableoid and objid = n.oid and deptype = 'e')
        and not exists (select from pg_inherits where inhrelid = c.oid)
      then 'its schema belongs to an extension'
    when not (pg_has_role(installer, c.relowner, 'usage') and has_schema_privilege(installer, n.oid, 'usage'))
      then format('it belongs to the role %s', c.relowner::regrole) end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace,
  coalesce((select nspowner from pg_namespace where nspname = 'unpick'), (select oid from pg_roles where rolname = current_user)) installer
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t, unpick.installation i
  where t.oid = rel and t.unwatchable is null and not t.names && i.excluded)
$_$;
CREATE FUNCTION unpick.keep_trigger(target regclass, called text, fires text, runs regproc, argument text DEFAULT NULL::text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  if not (select pg_has_role(relowner, 'usage') and has_schema_privilege(relnamespace, 'usage') from pg_class where oid = target) then
    return;
  end if;
  if not exists (select from pg_trigger where (tgrelid, tgname, tgfoid, tgnargs) = (target, called, runs, num_nonnulls(argument))) then
    execute format('create or replace trigger %I %s execute function %s(%s)', called, format(fires, target), runs, argument);
  end if;
  if exists (select from pg_trigger where (tgrelid, tgname) = (target, called) and tgenabled <> 'A') then
    execute format('alter table only %s enable always trigger %I', target, called);
  end if;
end $$;
CREATE FUNCTION unpick.keeps_values(a jsonb, b jsonb, names_rows boolean, rewritten boolean, restored boolean) RETURNS boolean
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select case
    when a -> 'generated' <> b -> 'generated' and not b ? 'touched' or a -> 'attributes' <> b -> 'attributes' then false
    when scale >= 0 and b ->> 'scale' is not null then
      next_scale = scale or next_scale > scale and not names_rows or next_scale < 0 and not b ? 'modifier'
    when rewritten and a -> 'modifier' is distinct from b -> 'modifier' then false
    else types[1] = types[2] and a -> 'scale' = b -> 'scale'
      or types <@ '{text,varchar}'::regtype[]::oid[] or types <@ '{_text,_varchar}'::regtype[]::oid[]
      or types <@ '{_int2,_int4,_int8}'::regtype[]::oid[]
      -- A restore gives the table and the users' own types new oids.
      or restored and least(types[1]::bigint, types[2]::bigint) >= 16384 end
  from (select (a ->> 'scale')::int, (b ->> 'scale')::int, array[(a ->> 'type')::oid, (b ->> 'type')::oid]) parts (scale, next_scale, types)
$$;
CREATE FUNCTION unpick.key_of(rel oid) RETURNS name[]
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select array(select (select attname from pg_attribute where (attrelid, attnum) = (rel, k))
    from pg_constraint, unnest(conkey) k where conrelid = rel and contype = 'p')
$$;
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
CREATE FUNCTION unpick.may_touch(rel oid, slot smallint) RETURNS boolean
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select atttypid in ('timestamp'::regtype, 'timestamptz'::regtype) and attgenerated = ''
    and not exists (select from pg_constraint where conrelid = rel and contype = 'p' and slot = any (conkey))
  from pg_attribute where (attrelid, attnum) = (rel, slot)
$$;
CREATE FUNCTION unpick.name_of(rel oid) RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  select case nspname when 'public' then '' else nspname || '.' end || relname
  from pg_class c join pg_namespace n on n.oid = relnamespace where c.oid = rel
$$;
CREATE FUNCTION unpick.note_layout(target regclass, cause text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  described jsonb;
  earlier unpick.layouts;
  ends boolean;
  next_id bigint;
begin
  for locked in 0..1 loop
    select * into earlier from unpick.layouts where rel = target and not dropped order by id desc limit 1;
    update unpick.touched o set name = attname
      from jsonb_path_query(earlier.body, '$.columns[*] ? (@.touched == true)') was
        join pg_attribute on (attrelid, attnum - 1) = (earlier.oid, (was ->> 'slot')::int) and attrelid = target and not attisdropped
      where o.name = was ->> 'name' and o.name <> attname and o.rel in (select target union select relid from pg_partition_ancestors(target));
    described := unpick.describe(target);
    -- A key that is dropped is usually about to be added again. An undo finds out if it has been broken.
    if described -> 'key' = '[]' and cause <> 'installation' and earlier.oid = target and earlier.body -> 'key' <@ (
        select jsonb_agg(attnum - 1) from pg_attribute where attrelid = target and attnum > 0 and attnotnull) then
      described := jsonb_set(described, '{key}', earlier.body -> 'key');
    end if;
    exit when locked = 1 or described = earlier.body or not (select pg_has_role(relowner, 'usage') from pg_class where oid = target);
    -- A change to one of its types must not pass a migration of the table that is yet to commit.
    execute format('lock table only %s in access share mode', target);
  end loop;
  if cause <> 'conversion' and described = earlier.body and earlier.oid = target then
    return;
  end if;
  ends := cause = 'conversion' or unpick.ends_generation(earlier, described, cause = 'rewrite');
  -- ALTER TYPE locks no table. An open writer's entries would be read by labels that mean something else by then.
  if ends and cause = 'migration' and jsonb_path_query_array(earlier.body, '$.columns.form') <> jsonb_path_query_array(described, '$.columns.form')
      and (select pg_has_role(relowner, 'usage') from pg_class where oid = target) then
    execute format('lock table only %s in share mode', target);
  end if;
  -- Ids follow the time, so that no later installation repeats one.
  loop
    select greatest(extract(epoch from clock_timestamp()) * 1e6, max(id) + 1) into next_id from unpick.layouts;
    insert into unpick.layouts (id, rel, oid, generation, body, filled)
      values (next_id, target, target, case when ends then next_id else earlier.generation end, described,
        case when cause = 'migration' and not ends then unpick.fillings(earlier) end)
      on conflict do nothing;
    exit when found;
  end loop;
  perform unpick.mark('layout', next_id);
end $_$;
CREATE FUNCTION unpick.only_casts(callers text) RETURNS boolean
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select strpos(callers, E'\nSQL function') = 0 and said is not null and regexp_count(said, '\musing\M') = (
      select count(*) from regexp_matches(said,
        $r$\m(?:alter|column) ("[^"]+"|\w+) (?:set data )?type ([\w ]+(?:\([\d, ]+\))?) using ("[^"]+"|\w+)(?: ?:: ?([\w ]*\w(?:\([\d, ]+\))?))? ?(?=[,;"']|$)$r$, 'g') part
      where part[1] = part[3] and (part[4] is null or part[4] = part[2]))
  from substring(regexp_replace(lower(concat(current_query(), ';', callers)), '\s+', ' ', 'g') from '\malter\M.*') said
$_$;
CREATE FUNCTION unpick.out_of_reach() RETURNS SETOF text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  select t.names[1] from (select c.oid,
  array(
    select case s.nspname when 'public' then '' else s.nspname || '.' end || f.relname
    from pg_class f join pg_namespace s on s.oid = f.relnamespace
    where f.oid = any (c.oid || array(select relid::oid from pg_partition_ancestors(c.oid)))
    order by f.oid <> c.oid) collate "default" || (n.nspname || '.*')::text as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension'
    when exists (select from pg_depend where classid = n.tableoid and objid = n.oid and deptype = 'e')
        and not exists (select from pg_inherits where inhrelid = c.oid)
      then 'its schema belongs to an extension'
    when not (pg_has_role(installer, c.relowner, 'usage') and has_schema_privilege(installer, n.oid, 'usage'))
      then format('it belongs to the role %s', c.relowner::regrole) end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace,
  coalesce((select nspowner from pg_namespace where nspname = 'unpick'), (select oid from pg_roles where rolname = current_user)) installer
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t, unpick.installation i where t.unwatchable ^@ 'it belongs to the role' and not t.names && i.excluded order by 1
$_$;
CREATE FUNCTION unpick.pass_through(partition regclass, images text[], leaving boolean) RETURNS void
    LANGUAGE sql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  insert into unpick.inbox (turn, xid, at, rel, role, old, new, abridged, boot, began)
    select pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), partition, session_user,
      case when leaving then image else '' end, case when leaving then '' else image end, '', pg_postmaster_start_time(), now()
    from unnest(images) image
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
CREATE FUNCTION unpick.refuse_name() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  if coalesce(current_setting('unpick.principal', true), '') = '' and (select requires_name from unpick.installation) then
    raise insufficient_privilege using message = format('%I is a pool, and must name its caller', session_user),
      hint = 'Use SET LOCAL unpick.principal, after BEGIN. Outside a transaction block it has no effect.';
  end if;
  raise invalid_transaction_state using
    message = format('This transaction has written under another name than %L', coalesce(current_setting('unpick.principal', true), '')),
    hint = 'Unpick undoes a transaction whole. Set unpick.principal before its first write, and commit before the next name.';
end $$;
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
    SET enable_seqscan TO 'off'
    AS $$
begin
  if tg_relid = 'unpick.turns'::regclass then
    delete from unpick.turns where ctid = new.ctid;
    perform unpick.mark('turn', 0);
  else
    insert into unpick.turns default values;
  end if;
  return null;
end $$;
CREATE FUNCTION unpick.touch(given text, wanted boolean) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
declare
  named record;
begin
  select attrelid, attname, attnum into named from pg_attribute join pg_class c on c.oid = attrelid join pg_namespace n on n.oid = relnamespace
    where relkind in ('r', 'p') and attnum > 0 and concat_ws('.', nullif(nspname, 'public'), relname, attname) = given;
  if not found then
    raise undefined_column using message = format('There is no column %s to touch. Name it as TABLE.COLUMN', given);
  elsif not wanted then
    delete from unpick.touched where (rel, name) = (named.attrelid, named.attname);
  elsif unpick.may_touch(named.attrelid, named.attnum) and exists (select from pg_constraint where conrelid = named.attrelid and contype = 'p') then
    insert into unpick.touched values (named.attrelid, named.attname) on conflict do nothing;
  else
    raise datatype_mismatch using message = format('%s cannot be touched. It must be a timestamp beside its table''s primary key', given);
  end if;
end $$;
CREATE FUNCTION unpick.watch(target regclass, cause text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  kind "char" := (select relkind from (select c.oid,
  array(
    select case s.nspname when 'public' then '' else s.nspname || '.' end || f.relname
    from pg_class f join pg_namespace s on s.oid = f.relnamespace
    where f.oid = any (c.oid || array(select relid::oid from pg_partition_ancestors(c.oid)))
    order by f.oid <> c.oid) collate "default" || (n.nspname || '.*')::text as names,
  case when c.relkind = 'f' then 'it is a foreign table'
    when c.relpersistence = 'u' then 'it is unlogged'
    when exists (select from pg_depend where classid = c.tableoid and objid = c.oid and deptype = 'e')
      then 'it belongs to an extension'
    when exists (select from pg_depend where classid = n.tableoid and objid = n.oid and deptype = 'e')
        and not exists (select from pg_inherits where inhrelid = c.oid)
      then 'its schema belongs to an extension'
    when not (pg_has_role(installer, c.relowner, 'usage') and has_schema_privilege(installer, n.oid, 'usage'))
      then format('it belongs to the role %s', c.relowner::regrole) end as unwatchable
from pg_class c join pg_namespace n on n.oid = c.relnamespace,
  coalesce((select nspowner from pg_namespace where nspname = 'unpick'), (select oid from pg_roles where rolname = current_user)) installer
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t join pg_class using (oid) where oid = target);
  watched boolean := kind is not null and unpick.is_watched(target);
  recorded boolean := exists (
    select from pg_trigger where tgrelid = target and tgname = '!unpick' and tgfoid <> 'unpick.guard'::regproc);
  on_write regproc := 'unpick.guard';
  on_truncate regproc := 'unpick.guard';
  deferring boolean := watched and exists (select from pg_constraint where conrelid = target and contype = 'p' and condeferrable);
  rewriting boolean := cause in ('rewrite', 'conversion');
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
      perform unpick.keep_trigger(target, '!unpick', 'after insert or update or delete on %s for each row', on_write,
        case when deferring then 'deferrable_key' end);
      if deferring then
        perform unpick.keep_trigger(target, '~unpick', 'after insert or update on %s for each row', 'unpick.take_turn');
      elsif watched and exists (select from pg_trigger where (tgrelid, tgname) = (target, '~unpick')) then
        execute format('drop trigger "~unpick" on %s', target);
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
CREATE FUNCTION unpick.witness_12c500ed0b7879105fb46af0f246be87() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET "DateStyle" TO 'ISO'
    AS $$declare shown text;
begin
if not exists (select from only public.orders t where t.ctid = new.ctid) then return null; end if;
select json_agg(seen.*) into shown
  from (select case when t."ord" is not null then concat(t."ord") end as "ord", case when t."n" is not null then concat(t."n") end as "n", case when t."pence" is not null then concat(t."pence") end as "pence", case when t."qty" is not null then concat(t."qty") end as "qty", case when t."sku" is not null then concat(t."sku") end as "sku" from only public.lines t where t."ord" = new."id" and t.xmin <> pg_current_xact_id()::xid limit 501) seen;
if shown is not null then
  insert into unpick.inbox (turn, xid, at, rel, statement, new, boot, began)
    values (pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), E'public.lines'::regclass,
      'saw', shown, pg_postmaster_start_time(), now());
end if;
return null;
end$$;
CREATE TABLE public.bills (
    id text NOT NULL,
    customer text,
    ord text,
    pence bigint
);
CREATE TABLE public.items (
    sku text NOT NULL,
    pence integer NOT NULL,
    stock integer NOT NULL
);
CREATE TABLE public.lines (
    ord text NOT NULL,
    n integer NOT NULL,
    sku text,
    qty integer,
    pence integer,
    note text
);
CREATE TABLE public.orders (
    id text NOT NULL,
    customer text,
    address text,
    total bigint
);
CREATE TABLE unpick.erased (
    stamp bigint NOT NULL,
    place bigint NOT NULL,
    generation bigint NOT NULL,
    key text NOT NULL
);
CREATE TABLE unpick.erasures (
    stamp bigint NOT NULL,
    until bigint NOT NULL,
    since bigint NOT NULL,
    xids bigint[] DEFAULT '{}'::bigint[] NOT NULL,
    through bigint,
    rows bigint DEFAULT 0 NOT NULL,
    rowless integer DEFAULT 0 NOT NULL,
    refusal text DEFAULT ''::text NOT NULL
);
CREATE TABLE unpick.exposures (
    repair bigint NOT NULL,
    rel regclass NOT NULL,
    name text NOT NULL,
    columns text[] NOT NULL,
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
    shares_key boolean,
    by_trigger boolean,
    path text
);
ALTER TABLE ONLY unpick.inbox REPLICA IDENTITY FULL;
CREATE TABLE unpick.installation (
    format integer NOT NULL,
    service text NOT NULL,
    journal bigint NOT NULL,
    pools text[] NOT NULL,
    excluded text[] NOT NULL,
    owner bigint,
    requires_name boolean DEFAULT false NOT NULL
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
CREATE TABLE unpick.rules (
    name text NOT NULL,
    rel text NOT NULL,
    body jsonb NOT NULL,
    needs jsonb NOT NULL,
    key name[] NOT NULL
);
CREATE TABLE unpick.rulings (
    number bigint NOT NULL,
    cancelled boolean NOT NULL,
    recast text,
    whole boolean DEFAULT true NOT NULL,
    derived text
);
CREATE TABLE unpick.small_entries (
    xid xid8,
    entry unpick.entry
);
ALTER TABLE ONLY unpick.small_entries REPLICA IDENTITY FULL;
CREATE TABLE unpick.steps (
    key text NOT NULL COLLATE pg_catalog."C",
    at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE unpick.touched (
    rel regclass NOT NULL,
    name name NOT NULL
);
CREATE UNLOGGED TABLE unpick.turns (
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
    shares_key boolean,
    by_trigger boolean,
    path text
);
ALTER TABLE ONLY unpick.unread REPLICA IDENTITY FULL;
CREATE VIEW unpick.waiting AS
 SELECT (inbox.ctid)::text AS place,
    inbox.xmin AS stored_by,
    inbox.xid,
    inbox.turn,
    inbox.at,
    inbox.boot,
    inbox.began,
    inbox.rel,
    inbox.old_tuple,
    inbox.new_tuple,
    inbox.shares_key,
    inbox.by_trigger,
    inbox.role,
    inbox.label,
    inbox.receipts,
    inbox.path,
    inbox.statement,
    inbox.old,
    inbox.new,
    inbox.abridged
   FROM unpick.inbox
UNION ALL
 SELECT ('+'::text || small_entries.ctid) AS place,
    small_entries.xmin AS stored_by,
    small_entries.xid,
    (((small_entries.entry).turn - '0/0'::pg_lsn))::bigint AS turn,
    (small_entries.entry).at AS at,
    (small_entries.entry).boot AS boot,
    (small_entries.entry).began AS began,
    (small_entries.entry).rel AS rel,
    (small_entries.entry).old_tuple AS old_tuple,
    (small_entries.entry).new_tuple AS new_tuple,
    (small_entries.entry).shares_key AS shares_key,
    (small_entries.entry).by_trigger AS by_trigger,
    (small_entries.entry).role AS role,
    (small_entries.entry).label AS label,
    (small_entries.entry).receipts AS receipts,
    (small_entries.entry).path AS path,
    (small_entries.entry).statement AS statement,
    (small_entries.entry).old AS old,
    (small_entries.entry).new AS new,
    (small_entries.entry).abridged AS abridged
   FROM unpick.small_entries;
INSERT INTO public.bills VALUES ('ann', 'ann', 'ann', 350);
INSERT INTO public.bills VALUES ('bob', 'bob', 'bob', 450);
INSERT INTO public.items VALUES ('jam', 150, 96);
INSERT INTO public.items VALUES ('tea', 300, 96);
INSERT INTO public.lines VALUES ('ann', 1, 'jam', 1, 50, NULL);
INSERT INTO public.lines VALUES ('ann', 0, 'tea', 1, 300, NULL);
INSERT INTO public.lines VALUES ('bob', 0, 'tea', 1, 300, NULL);
INSERT INTO public.lines VALUES ('bob', 1, 'jam', 1, 150, NULL);
INSERT INTO public.orders VALUES ('ann', 'ann', NULL, 350);
INSERT INTO public.orders VALUES ('bob', 'bob', 'Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far ', 450);
INSERT INTO unpick.erased VALUES (1893456004871900, 1, 1799577065920206, 'secret');
INSERT INTO unpick.erased VALUES (1893456004871900, 2, 1799577065938092, 'secret');
INSERT INTO unpick.erased VALUES (1893456004871900, 3, 1799577065927190, 'secret,0');
INSERT INTO unpick.erased VALUES (1893456004871900, 4, 1799577065927190, 'secret,1');
INSERT INTO unpick.erasures VALUES (1893456004871900, 1893542404871900, 7, '{748}', 8, 4, 0, '');
INSERT INTO unpick.inbox VALUES (31380576, '754', '2027-01-10 10:31:19.232366+00', 'public.orders', 'bot', NULL, NULL, 'update orders set address = repeat(''Far '', 2000) where id = ''bob''', '(bob,bob,,450)', '(bob,bob,"Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far Far ",450)', '', '2027-01-10 10:31:01.835784+00', '2027-01-10 10:31:19.231217+00', '(0,8)', '(0,9)', false, false, '"$user", public');
INSERT INTO unpick.inbox VALUES (31380992, '754', '2027-01-10 10:31:19.233695+00', 'public.lines', NULL, NULL, NULL, 'saw', NULL, '[{"ord":"bob","n":"0","pence":"300","qty":"1","sku":"tea"}, 
 {"ord":"bob","n":"1","pence":"150","qty":"1","sku":"jam"}]', NULL, '2027-01-10 10:31:01.835784+00', '2027-01-10 10:31:19.231217+00', NULL, NULL, NULL, NULL, NULL);
INSERT INTO unpick.installation VALUES (4, 'shop', 1799577065899780, '{pool}', '{}', 1893456000004800, false);
INSERT INTO unpick.journal VALUES (7, 7, 6, '\xcea304742e499881', '\x7801637fc1cac0b8e4d8c5e6d3d36632bf5ab8054c7394a416973030b03130759c7af4ff1450869191912d312f8f8191c9808191ad243511c8326264643264643336306060606064061227e6a2a906eb014ab299991a004d30069220750c0c00e57a1e43', 4);
INSERT INTO unpick.journal VALUES (6, 1, NULL, '\x9465aed4cea30474f4aa1d8d2e49988190794e50375faf92', '\x78018d523d4bc440109dd9e41611ff8a9028eae5e72410f1245e0e09d88a20585da9a4b0b0525b15147f801fd7db58e97d342a889d9dbedd49bcdc179885d9c0bc9937efedf04b8df8f169f0d339cc9de72bb9759466848f77dfba36c1cc3a8b4362ed7b1efe9711dd20206662e0d42b9adcf5df2df6e644eeb9569a26ac77e20808fd702c9d50c23a6c368b68cb890e3ae359656840c9acfc82d04c340d69f29be19620dd15cf4c44541d1d59626410828011eaac70dc451f1a47902212f2a6434b158508f8012986cd8c0866c7ea71bab023ff161bcebeaa762c448d2489b74dc56dbb67fd1a73a47407ed4c6322b7876ef7ed0f0bdedb977bc45c354b6bdd685dfb97d6492851ad0fe6cb5c18af8faacc431d98500f80fbbc90fcf96915379f6d34e2756054f9c47fd629782c4b655e582dd9ad02921d1c655f6696dd6236ebd5d2722ebb0fcdb46b33b916bf92adc904', 4);
INSERT INTO unpick.journal VALUES (8, 8, NULL, '\x', '\x7801e378c3cac078ece5fc96d3d36632bf7f31174c7394a4169730400000ff370c87', 4);
INSERT INTO unpick.layouts VALUES (1799577065920206, 'public.orders', 16398, 1799577065920206, '{"key": [0], "name": "orders", "reacts": false, "aliases": ["orders"], "columns": [{"name": "id", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "customer", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "address", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "total", "slot": 3, "type": 20, "scale": 0, "generated": false}], "parents": []}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577065927190, 'public.lines', 16405, 1799577065927190, '{"key": [0, 1], "name": "lines", "reacts": false, "aliases": ["lines"], "columns": [{"name": "ord", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "n", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "sku", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "qty", "slot": 3, "type": 23, "scale": 0, "generated": false}, {"name": "pence", "slot": 4, "type": 23, "scale": 0, "generated": false}, {"name": "note", "slot": 5, "type": 25, "scale": null, "generated": false}], "parents": [{"name": "orders", "slots": [0]}, {"name": "items", "slots": [2]}]}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577065932529, 'public.items', 16391, 1799577065932529, '{"key": [0], "name": "items", "reacts": false, "aliases": ["items"], "columns": [{"name": "sku", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "pence", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "stock", "slot": 2, "type": 23, "scale": 0, "generated": false}], "parents": []}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577065938092, 'public.bills', 16422, 1799577065938092, '{"key": [0], "name": "bills", "reacts": false, "aliases": ["bills"], "columns": [{"name": "id", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "customer", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "ord", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "pence", "slot": 3, "type": 20, "scale": 0, "generated": false}], "parents": [{"name": "orders", "slots": [2]}]}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577069457096, 'public.orders', 16398, 1799577065920206, '{"key": [0], "name": "orders", "rules": {"read": ["total"], "derive": [{"rank": 1, "text": "sum(lines.qty * lines.pence)", "joins": [{"link": ["ord"], "table": "lines", "children": true}], "value": {"of": [{"of": [{"op": "COLUMN", "text": "qty", "table": "lines"}, {"op": "COLUMN", "text": "pence", "table": "lines"}], "op": "MULTIPLY"}], "op": "SUM"}, "column": "total"}], "summedIn": []}, "reacts": false, "aliases": ["orders"], "columns": [{"name": "id", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "customer", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "address", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "total", "slot": 3, "type": 20, "scale": 0, "generated": false}], "parents": []}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577069462792, 'public.lines', 16405, 1799577065927190, '{"key": [0, 1], "name": "lines", "rules": {"read": ["ord", "pence", "qty", "sku"], "derive": [{"rank": 0, "text": "items.pence", "joins": [{"link": ["sku"], "table": "items", "children": false}], "value": {"op": "COLUMN", "text": "pence", "table": "items"}, "column": "pence"}], "summedIn": [{"link": ["ord"], "table": "orders", "children": false}]}, "reacts": false, "aliases": ["lines"], "columns": [{"name": "ord", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "n", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "sku", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "qty", "slot": 3, "type": 23, "scale": 0, "generated": false}, {"name": "pence", "slot": 4, "type": 23, "scale": 0, "generated": false}, {"name": "note", "slot": 5, "type": 25, "scale": null, "generated": false}], "parents": [{"name": "orders", "slots": [0]}, {"name": "items", "slots": [2]}]}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577069466880, 'public.items', 16391, 1799577065932529, '{"key": [0], "name": "items", "rules": {"read": ["pence"], "derive": [], "summedIn": []}, "reacts": false, "aliases": ["items"], "columns": [{"name": "sku", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "pence", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "stock", "slot": 2, "type": 23, "scale": 0, "generated": false}], "parents": []}', true, false, NULL);
INSERT INTO unpick.layouts VALUES (1799577069471546, 'public.bills', 16422, 1799577065938092, '{"key": [0], "name": "bills", "rules": {"read": ["ord"], "send": {"handler": "bill", "members": [{"name": "customer", "type": "TEXT", "column": "customer", "required": true}, {"name": "order", "type": "TEXT", "column": "ord", "required": true}, {"name": "pence", "type": "NUMBER", "column": "pence", "required": true}], "service": "billing", "keyField": "customer"}, "derive": [{"rank": 2, "text": "orders.total", "joins": [{"link": ["ord"], "table": "orders", "children": false}], "value": {"op": "COLUMN", "text": "total", "table": "orders"}, "column": "pence"}], "summedIn": []}, "reacts": false, "aliases": ["bills"], "columns": [{"name": "id", "slot": 0, "type": 25, "scale": null, "generated": false}, {"name": "customer", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "ord", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "pence", "slot": 3, "type": 20, "scale": 0, "generated": false}], "parents": [{"name": "orders", "slots": [2]}]}', true, false, NULL);
INSERT INTO unpick.rules VALUES ('bills', 'public.bills', '{"read": ["ord"], "send": {"handler": "bill", "members": [{"name": "customer", "type": "TEXT", "column": "customer", "required": true}, {"name": "order", "type": "TEXT", "column": "ord", "required": true}, {"name": "pence", "type": "NUMBER", "column": "pence", "required": true}], "service": "billing", "keyField": "customer"}, "derive": [{"rank": 2, "text": "orders.total", "joins": [{"link": ["ord"], "table": "orders", "children": false}], "value": {"op": "COLUMN", "text": "total", "table": "orders"}, "column": "pence"}], "summedIn": []}', '{"id": "text", "ord": "text", "pence": "number", "customer": "text"}', '{id}');
INSERT INTO unpick.rules VALUES ('items', 'public.items', '{"read": ["pence"], "derive": [], "summedIn": []}', '{"sku": "text", "pence": "number"}', '{sku}');
INSERT INTO unpick.rules VALUES ('lines', 'public.lines', '{"read": ["ord", "pence", "qty", "sku"], "derive": [{"rank": 0, "text": "items.pence", "joins": [{"link": ["sku"], "table": "items", "children": false}], "value": {"op": "COLUMN", "text": "pence", "table": "items"}, "column": "pence"}], "summedIn": [{"link": ["ord"], "table": "orders", "children": false}]}', '{"n": "number", "ord": "text", "qty": "number", "sku": "text", "pence": "number"}', '{ord,n}');
INSERT INTO unpick.rules VALUES ('orders', 'public.orders', '{"read": ["total"], "derive": [{"rank": 1, "text": "sum(lines.qty * lines.pence)", "joins": [{"link": ["ord"], "table": "lines", "children": true}], "value": {"of": [{"of": [{"op": "COLUMN", "text": "qty", "table": "lines"}, {"op": "COLUMN", "text": "pence", "table": "lines"}], "op": "MULTIPLY"}], "op": "SUM"}, "column": "total"}], "summedIn": []}', '{"id": "text", "total": "number"}', '{id}');
INSERT INTO unpick.rulings VALUES (6, true, NULL, true, NULL);
INSERT INTO unpick.small_entries VALUES ('751', '(0/1DEC638,"2027-01-10 10:31:19.22788+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.227046+00",public.items,"(0,6)","(0,8)",f,f,bot,,,"""$user"", public","update items set pence = pence * 3 where sku = ''jam''","(jam,50,97)","(jam,150,97)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DEC818,"2027-01-10 10:31:19.229019+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.orders,,"(0,7)",f,f,pool,web,,,,"","(bob,bob,,)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DEC990,"2027-01-10 10:31:19.229327+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.lines,,"(0,7)",f,f,pool,web,,,,"","(bob,0,tea,1,300,)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DECB80,"2027-01-10 10:31:19.229498+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.lines,,"(0,8)",f,f,pool,web,,,,"","(bob,1,jam,1,150,)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DECCF0,"2027-01-10 10:31:19.229741+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.items,"(0,8)","(0,9)",f,f,pool,web,,"""$user"", public","update items set stock = stock - 1 where sku = ''jam''","(jam,150,97)","(jam,150,96)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DECE78,"2027-01-10 10:31:19.229859+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.items,"(0,7)","(0,10)",f,f,pool,web,,"""$user"", public","update items set stock = stock - 1 where sku = ''tea''","(tea,300,97)","(tea,300,96)","")');
INSERT INTO unpick.small_entries VALUES ('752', '(0/1DED008,"2027-01-10 10:31:19.230219+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.22846+00",public.orders,"(0,7)","(0,8)",f,f,pool,web,,"""$user"", public","update orders set total = (select sum(qty * pence) from lines where ord = ''bob'') where id = ''bob''","(bob,bob,,)","(bob,bob,,450)","")');
INSERT INTO unpick.small_entries VALUES ('753', '(0/1DED228,"2027-01-10 10:31:19.230992+00","2027-01-10 10:31:01.835784+00","2027-01-10 10:31:19.230725+00",public.bills,,"(0,3)",f,f,pool,biller,,,,"","(bob,bob,bob,450)","")');
INSERT INTO unpick.steps VALUES ('e85298c7bfa7f0b6.1-6ba1694630ce0-f33d66443ad2ea46.1@0', '2027-01-10 10:31:17.092586+00');
ALTER TABLE ONLY public.bills
    ADD CONSTRAINT bills_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.items
    ADD CONSTRAINT items_pkey PRIMARY KEY (sku);
ALTER TABLE ONLY public.lines
    ADD CONSTRAINT lines_pkey PRIMARY KEY (ord, n);
ALTER TABLE ONLY public.orders
    ADD CONSTRAINT orders_pkey PRIMARY KEY (id);
ALTER TABLE ONLY unpick.erased
    ADD CONSTRAINT erased_pkey PRIMARY KEY (stamp, place);
ALTER TABLE ONLY unpick.erasures
    ADD CONSTRAINT erasures_pkey PRIMARY KEY (stamp);
ALTER TABLE ONLY unpick.exposures
    ADD CONSTRAINT exposures_pkey PRIMARY KEY (repair, rel);
ALTER TABLE ONLY unpick.journal
    ADD CONSTRAINT journal_pkey PRIMARY KEY (last);
ALTER TABLE ONLY unpick.layouts
    ADD CONSTRAINT layouts_pkey PRIMARY KEY (id);
ALTER TABLE ONLY unpick.rules
    ADD CONSTRAINT rules_pkey PRIMARY KEY (name);
ALTER TABLE ONLY unpick.rulings
    ADD CONSTRAINT rulings_pkey PRIMARY KEY (number);
ALTER TABLE ONLY unpick.steps
    ADD CONSTRAINT steps_pkey PRIMARY KEY (key);
ALTER TABLE ONLY unpick.touched
    ADD CONSTRAINT touched_pkey PRIMARY KEY (rel, name);
CREATE INDEX inbox_xid_idx ON unpick.inbox USING btree (xid);
CREATE INDEX journal_last_idx ON unpick.journal USING btree (last) WHERE (reaches IS NOT NULL);
CREATE INDEX layouts_rel_id_idx ON unpick.layouts USING btree (rel, id);
CREATE INDEX small_entries_xid_idx ON unpick.small_entries USING btree (xid);
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.bills FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.bills ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.items FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.lines FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.lines ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.orders FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.orders ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.bills FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.bills ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.items FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.lines FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.lines ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.orders FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.orders ENABLE ALWAYS TRIGGER "!unpick truncate";
CREATE CONSTRAINT TRIGGER "~unpick witness" AFTER INSERT OR UPDATE ON public.orders DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION unpick.witness_12c500ed0b7879105fb46af0f246be87();
CREATE CONSTRAINT TRIGGER take_turn AFTER INSERT ON unpick.turns DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION unpick.take_turn();
ALTER TABLE unpick.turns ENABLE ALWAYS TRIGGER take_turn;
ALTER TABLE ONLY public.bills
    ADD CONSTRAINT bills_ord_fkey FOREIGN KEY (ord) REFERENCES public.orders(id);
ALTER TABLE ONLY public.lines
    ADD CONSTRAINT lines_ord_fkey FOREIGN KEY (ord) REFERENCES public.orders(id);
ALTER TABLE ONLY public.lines
    ADD CONSTRAINT lines_sku_fkey FOREIGN KEY (sku) REFERENCES public.items(sku);
ALTER TABLE ONLY unpick.erased
    ADD CONSTRAINT erased_stamp_fkey FOREIGN KEY (stamp) REFERENCES unpick.erasures(stamp) ON DELETE CASCADE;
CREATE EVENT TRIGGER unpick_ddl ON ddl_command_end
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_ddl ENABLE ALWAYS;
CREATE EVENT TRIGGER unpick_drop ON sql_drop
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_drop ENABLE ALWAYS;
CREATE EVENT TRIGGER unpick_rewrite ON table_rewrite
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_rewrite ENABLE ALWAYS;
