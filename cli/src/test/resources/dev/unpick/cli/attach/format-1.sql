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
  images text[];
begin
  select string_agg(same, ' and ') filter (where attnum = any (keys)),
      string_agg(format(cell, '$1', attname, same, attnum <> all (keys)), ', ' order by attnum),
      string_agg(format(cell, '$2', attname, same, attnum <> all (keys)), ', ' order by attnum)
    into same_key, olds, news
    from pg_attribute,
      format('concat(($1).%1$I) = concat(($2).%1$I) collate "C"', attname) same,
      concat('case when num_nulls((%1$s).%2$I) = 1 then null',
        ' when %4$L and stays and length(concat((%1$s).%2$I)) > 1024 and %3$s',
        ' then ''sha256:'' || encode(sha256(convert_to(concat((%1$s).%2$I), ''UTF8'')), ''hex'')',
        ' else concat((%1$s).%2$I) end') cell
    where attrelid = rel and attnum > 0 and not attisdropped;
  execute format('select array[concat(row(%s)), concat(row(%s))] from (select %s) key (stays)',
      olds, news, coalesce(same_key, 'false'))
    into images using old, new;
  return images;
end $_$;
CREATE FUNCTION unpick.admitted() RETURNS text
    LANGUAGE sql STABLE
    RETURN (SESSION_USER)::text;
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
    begin
      if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 and tg_op operator(pg_catalog.=) 'UPDATE' then
        declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin 
    insert into unpick.inbox values (
      pg_catalog.nextval('unpick.turns'), pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid,
      pg_catalog.pg_trigger_depth(), unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      case when tg_op operator(pg_catalog.=) 'UPDATE' then pg_catalog.left(pg_catalog.current_query(), 4096) end,
      images[1], images[2]); end;
      else 
    insert into unpick.inbox values (
      pg_catalog.nextval('unpick.turns'), pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid,
      pg_catalog.pg_trigger_depth(), unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      case when tg_op operator(pg_catalog.=) 'UPDATE' then pg_catalog.left(pg_catalog.current_query(), 4096) end,
      pg_catalog.concat(old), pg_catalog.concat(new));
      end if;
      return new;
    end$$;
CREATE FUNCTION unpick.capture_plain() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
    begin
      if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 and tg_op operator(pg_catalog.=) 'UPDATE' then
        declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin 
    insert into unpick.inbox values (
      pg_catalog.nextval('unpick.turns'), pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid,
      pg_catalog.pg_trigger_depth(), unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      case when tg_op operator(pg_catalog.=) 'UPDATE' then pg_catalog.left(pg_catalog.current_query(), 4096) end,
      images[1], images[2]); end;
      else 
    insert into unpick.inbox values (
      pg_catalog.nextval('unpick.turns'), pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid,
      pg_catalog.pg_trigger_depth(), unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      case when tg_op operator(pg_catalog.=) 'UPDATE' then pg_catalog.left(pg_catalog.current_query(), 4096) end,
      pg_catalog.concat(old), pg_catalog.concat(new));
      end if;
      return new;
    end$$;
CREATE FUNCTION unpick.describe(rel oid) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
  with family as (select rel as oid union select relid from pg_partition_ancestors(rel))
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
      from pg_attribute join pg_type t on t.oid = atttypid,
        lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
      where attrelid = rel and attnum > 0 and not attisdropped order by attnum),
    'key', array(select unnest(conkey) - 1 from pg_constraint where conrelid = rel and contype = 'p'),
    'parents', array(
      select jsonb_build_object('name', (select t.names[1] from (select c.oid,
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
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$') t where t.oid = f.confrelid),
        'slots', array(select f.conkey[array_position(f.confkey, k)] - 1 from unnest(p.conkey) k))
      from pg_constraint f join pg_constraint p on p.conrelid = f.confrelid and p.contype = 'p'
      where f.conrelid = rel and f.contype = 'f' and f.confkey @> p.conkey order by f.conname),
    'referenced', exists (select from pg_trigger join pg_constraint c on c.oid = tgconstraint where tgrelid = rel and confrelid = rel),
    'reacts', exists (select from pg_rewrite where ev_class = rel) or exists (
      select from pg_trigger where tgrelid = rel and not tgisinternal and tgtype & 16 <> 0 and tgname <> '!unpick'))
$_$;
CREATE FUNCTION unpick.follow_ddl() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  if tg_event = 'table_rewrite' then
    if pg_event_trigger_table_rewrite_reason() & 4 <> 0 then
      perform unpick.watch(pg_event_trigger_table_rewrite_oid(), true);
    end if;
  elsif tg_tag like 'DROP %' or tg_tag = 'ALTER TYPE' then
    -- A cascade names no tables, but it has locked those that it changed.
    perform unpick.watch(relation, false) from (
      select distinct relation from pg_locks
      where pid = pg_backend_pid() and locktype = 'relation' and mode = 'AccessExclusiveLock') locked;
  else
    perform unpick.watch(rel, false) from (
      with recursive changed (rel) as (
        select coalesce(t.tgrelid, r.ev_class, c.oid, objid) from pg_event_trigger_ddl_commands()
          left join pg_trigger t on classid = t.tableoid and objid = t.oid
          left join pg_rewrite r on classid = r.tableoid and objid = r.oid
          left join pg_class c on tg_tag = 'ALTER SCHEMA' and objid = c.relnamespace
        union select inhrelid from pg_inherits join changed on inhparent = rel)
      select rel from changed
      union select tgconstrrelid from pg_trigger join changed on tgrelid = rel where tg_tag like 'ALTER %') tables;
  end if;
end $$;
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
CREATE FUNCTION unpick.mark(what text, number bigint) RETURNS void
    LANGUAGE sql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  insert into unpick.inbox (turn, xid, at, statement, new)
    values (nextval('unpick.turns'), pg_current_xact_id(), clock_timestamp(), what, number::text)
$$;
CREATE FUNCTION unpick.refuse(who text) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;
CREATE FUNCTION unpick.refuse_truncate() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise feature_not_supported using
    message = format('Unpick could not undo a TRUNCATE of %I', tg_table_name), hint = 'Use DELETE.';
end $$;
CREATE FUNCTION unpick.watch(target regclass, converted boolean) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
declare
  capture regproc;
  described jsonb;
  earlier unpick.layouts;
  next_id bigint;
begin
  if not unpick.is_watched(target) then
    return;
  end if;
  if not converted then
    select case when bool_and(typtype = 'e' or atttypid = any ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb}'::regtype[]))
        then 'unpick.capture_plain' else 'unpick.capture' end
      into capture from pg_attribute join pg_type t on t.oid = atttypid where attrelid = target and attnum > 0;
    if not exists (select from pg_trigger where tgrelid = target and tgname = '!unpick' and tgfoid = capture) then
      execute format('create or replace trigger "!unpick" after insert or update or delete on %s for each row execute function %s()', target, capture);
    end if;
    if not exists (select from pg_trigger where tgrelid = target and tgname = '!unpick truncate') then
      execute format('create trigger "!unpick truncate" before truncate on %s execute function unpick.refuse_truncate()', target);
    end if;
    if exists (select from pg_trigger where tgrelid = target and tgname in ('!unpick', '!unpick truncate') and tgenabled <> 'A') then
      execute format('alter table %s enable always trigger "!unpick", enable always trigger "!unpick truncate"', target);
    end if;
  end if;
  described := unpick.describe(target);
  select * into earlier from unpick.layouts where rel = target order by id desc limit 1;
  -- Unpick's copy of a row that others refer to must not go stale while a foreign key is away.
  described := described || jsonb_strip_nulls(jsonb_build_object('referenced', nullif(earlier.body -> 'referenced', 'false')));
  if converted or described is distinct from earlier.body or earlier.oid <> target then
    converted := converted or earlier.id is null or earlier.body -> 'key' <> described -> 'key'
      or earlier.oid <> target and earlier.body -> 'columns' <> described -> 'columns'
      or described -> 'key' = '[]' and jsonb_path_query_array(earlier.body, '$.columns.slot') <> jsonb_path_query_array(described, '$.columns.slot')
      or exists (
        select from jsonb_array_elements(earlier.body -> 'columns') a join jsonb_array_elements(described -> 'columns') b on a -> 'slot' = b -> 'slot'
        where a - 'name' <> b - 'name' and not array[(a ->> 'type')::oid, (b ->> 'type')::oid] <@ '{text,varchar}'::regtype[]::oid[]);
    next_id := nextval('unpick.ids');
    insert into unpick.layouts values (next_id, target, target, case when converted then next_id else earlier.generation end, described);
    perform unpick.mark('layout', next_id);
  end if;
end $_$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.items (
    id integer NOT NULL,
    stock integer,
    note text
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
CREATE SEQUENCE unpick.ids
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
CREATE TABLE unpick.inbox (
    turn bigint,
    xid xid8,
    at timestamp with time zone,
    rel regclass,
    depth integer,
    role text,
    label text,
    receipts text,
    statement text,
    old text,
    new text
);
CREATE TABLE unpick.installation (
    format integer NOT NULL,
    service text NOT NULL,
    journal bigint NOT NULL,
    pools text[] NOT NULL,
    excluded text[] NOT NULL
);
CREATE TABLE unpick.journal (
    last bigint NOT NULL,
    first bigint NOT NULL,
    reaches bigint,
    rows bytea NOT NULL,
    body bytea NOT NULL
);
ALTER TABLE ONLY unpick.journal ALTER COLUMN rows SET STORAGE EXTERNAL;
ALTER TABLE ONLY unpick.journal ALTER COLUMN body SET STORAGE EXTERNAL;
CREATE TABLE unpick.layouts (
    id bigint NOT NULL,
    rel regclass NOT NULL,
    oid oid NOT NULL,
    generation bigint NOT NULL,
    body jsonb NOT NULL,
    packed boolean DEFAULT false NOT NULL
);
CREATE TABLE unpick.rulings (
    number bigint NOT NULL,
    cancelled boolean NOT NULL,
    recast text
);
CREATE TABLE unpick.steps (
    key text NOT NULL COLLATE pg_catalog."C",
    at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE SEQUENCE unpick.turns
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
INSERT INTO public.items VALUES (1, 75, 'tea');
INSERT INTO public.items VALUES (3, NULL, NULL);
INSERT INTO unpick.inbox VALUES (5, '733', '2027-01-08 09:51:22.742731+00', 'public.items', 1, 'bot', NULL, NULL, NULL, '', '(3,,)');
INSERT INTO unpick.installation VALUES (1, 'shop', 1799401877010305, '{}', '{}');
INSERT INTO unpick.journal VALUES (2, 1, NULL, '\xd11201d7b6f1f55a', '\x780163bcc1cac0d8b6ebfeba7d136732b325e597300001e3e7dbd796ae376164646432646064333430606464313760642b494d64008a02c56f02b5b51fc3ae8d8191c98891c5d4006414003c08194f');
INSERT INTO unpick.journal VALUES (3, 3, NULL, '\xb6f1f55a', '\x780163becdcac0f8f9caa375fb26ce64e64ace492dca660002c6cfb7af2d5d6fc2c8c8c864c8c0c8626ec008244c19d94a52131980828c8c001cf80ec9');
INSERT INTO unpick.layouts VALUES (1799401876979, 'public.items', 16387, 1799401876979, '{"key": [0], "name": "items", "reacts": false, "aliases": ["items"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "stock", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "note", "slot": 2, "type": 25, "scale": null, "generated": false}], "parents": [], "referenced": false}', true);
SELECT pg_catalog.setval('unpick.ids', 1799401876979, true);
SELECT pg_catalog.setval('unpick.turns', 5, true);
ALTER TABLE ONLY public.items
    ADD CONSTRAINT items_pkey PRIMARY KEY (id);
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
CREATE TRIGGER "!unpick" AFTER INSERT OR DELETE OR UPDATE ON public.items FOR EACH ROW EXECUTE FUNCTION unpick.capture_plain();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick";
CREATE TRIGGER "!unpick truncate" BEFORE TRUNCATE ON public.items FOR EACH STATEMENT EXECUTE FUNCTION unpick.refuse_truncate();
ALTER TABLE public.items ENABLE ALWAYS TRIGGER "!unpick truncate";
GRANT ALL ON TABLE public.items TO PUBLIC;
CREATE EVENT TRIGGER unpick_ddl ON ddl_command_end
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_ddl ENABLE ALWAYS;
CREATE EVENT TRIGGER unpick_rewrite ON table_rewrite
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_rewrite ENABLE ALWAYS;
