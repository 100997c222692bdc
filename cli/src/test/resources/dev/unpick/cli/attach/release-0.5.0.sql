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
CREATE FUNCTION unpick.refuse(who text) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;
CREATE FUNCTION unpick.admitted() RETURNS text
    LANGUAGE sql STABLE
    RETURN CASE WHEN ((current_setting('session_replication_role'::text) = 'replica'::text) AND (SESSION_USER = 'postgres'::name)) THEN (SESSION_USER)::text WHEN ((SESSION_USER)::text = ANY ('{early}'::text[])) THEN unpick.refuse((SESSION_USER)::text) WHEN ((current_setting('unpick.principal'::text, true) || '~'::text) ^@ ANY ('{early~}'::text[])) THEN unpick.refuse(current_setting('unpick.principal'::text, true)) ELSE (SESSION_USER)::text END;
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
        || jsonb_strip_nulls(jsonb_build_object('labels', (
          select jsonb_agg(enumlabel order by enumsortorder) from pg_enum where enumtypid in (base, t.typelem))))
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
    AS $_$
begin
  if tg_event = 'table_rewrite' then
    if pg_event_trigger_table_rewrite_reason() & 4 <> 0 then
      perform unpick.watch(pg_event_trigger_table_rewrite_oid(), true);
    end if;
  elsif tg_tag like 'DROP %' or tg_tag = 'ALTER TYPE' then
    -- A cascade names no tables, but it has locked those that it changed.
    perform unpick.watch(relation, false) from (
      select distinct relation from pg_locks
      where pid = pg_backend_pid() and locktype = 'relation' and mode = 'AccessExclusiveLock'
      -- Renaming an enum's value locks none.
      union select rel from unpick.layouts where tg_tag = 'ALTER TYPE' and jsonb_path_exists(body, '$.columns.labels')) tables;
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
end $_$;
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
    if not exists (select from pg_trigger where tgrelid = target and tgname = '!unpick') then
      return;
    end if;
    -- Its rows will change unseen, so what is known of them ends here.
    execute format('drop trigger "!unpick" on %1$s; drop trigger if exists "!unpick truncate" on %1$s', target);
    converted := true;
  elsif not converted then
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
        where not b -> 'labels' @> (a -> 'labels')
          or a - 'name' - 'labels' <> b - 'name' - 'labels' and not array[(a ->> 'type')::oid, (b ->> 'type')::oid] <@ '{text,varchar}'::regtype[]::oid[]);
    next_id := nextval('unpick.ids');
    insert into unpick.layouts values (next_id, target, target, case when converted then next_id else earlier.generation end, described);
    perform unpick.mark('layout', next_id);
  end if;
end $_$;
SET default_tablespace = '';
CREATE TABLE public.bills (
    id integer NOT NULL
)
PARTITION BY HASH (id);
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
ALTER TABLE ONLY public.docs ALTER COLUMN body SET STORAGE PLAIN;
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
ALTER TABLE ONLY public.bills ATTACH PARTITION public.bills_0 FOR VALUES WITH (modulus 1, remainder 0);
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
INSERT INTO unpick.inbox VALUES (15, '749', '2027-01-09 01:08:59.624929+00', NULL, NULL, NULL, NULL, NULL, 'layout', NULL, '1799456904885');
INSERT INTO unpick.inbox VALUES (16, '749', '2027-01-09 01:08:59.634509+00', NULL, NULL, NULL, NULL, NULL, 'layout', NULL, '1799456904886');
INSERT INTO unpick.inbox VALUES (17, '750', '2027-01-09 01:08:59.639472+00', 'public.docs', 1, 'bot', NULL, NULL, 'update docs set tag = ''bad'' where id = 2', '(2,v1,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608)', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608)');
INSERT INTO unpick.inbox VALUES (18, '751', '2027-01-09 01:08:59.639913+00', 'public.items', 1, 'bot', NULL, NULL, 'update items set stock = stock - 30, note = null where id = 2', '(2,100,2.5,"2020-02-03 04:05:06+00","""t\\ea"", é","\\x00ff")', '(2,70,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")');
INSERT INTO unpick.inbox VALUES (19, '752', '2027-01-09 01:08:59.64022+00', 'public.items', 1, 'bot', NULL, NULL, NULL, '(4,100,2.5,"2020-02-03 04:05:06+00","""t\\ea"", é","\\x00ff")', '');
INSERT INTO unpick.inbox VALUES (20, '753', '2027-01-09 01:08:59.640483+00', 'public.items', 1, 'bot', NULL, NULL, 'update items set stock = 1, price = 0, note = '''' where id = 6', '(6,,1000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000,,,)', '(6,1,0,,"",)');
INSERT INTO unpick.inbox VALUES (21, '754', '2027-01-09 01:08:59.640761+00', 'public.log', 1, 'bot', NULL, NULL, NULL, '', '(a)');
INSERT INTO unpick.inbox VALUES (22, '754', '2027-01-09 01:08:59.64085+00', 'public.log', 1, 'bot', NULL, NULL, NULL, '', '()');
INSERT INTO unpick.inbox VALUES (23, '755', '2027-01-09 01:08:59.641225+00', 'public.items', 1, 'clerk', NULL, NULL, 'update items set stock = stock + 5 where id = 2', '(2,70,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")', '(2,75,2.5,"2020-02-03 04:05:06+00",,"\\x00ff")');
INSERT INTO unpick.inbox VALUES (24, '756', '2027-01-09 01:08:59.642776+00', 'public.docs', 1, 'clerk', NULL, NULL, 'update docs set body = body where id = 2', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608)', '(2,bad,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608,sha256:2e932d785b4691294793e5ebf069c33867f931e7fb3b2ee9c65fc406e42d8608)');
INSERT INTO unpick.installation VALUES (1, 'shop', 1799456904899473, '{pool}', '{}');
INSERT INTO unpick.journal VALUES (1, 1, NULL, '\xfea0fcb4', '\x780163bcc7cac0b874d5dadddd9367327314e4e7e73072a52616e554323030306e5efb75ff7a1346464626430646364303034646164b634636233d5306461d230323035d03235d03630503132b03532b03336d0303064661a59298d444251d85978c0c8c3c3115060669690c40431819012b8f18a9');
INSERT INTO unpick.journal VALUES (2, 2, 1, '\xfea0fcb4', '\x7801637ac8cac07861d6923ddd9367320b14e41797a417a51633303032306e5efb75ff7a1346464626430646164b634646364303034636233d5306461d230323035d03235d03630503132b03532b03336d0303064661a59298d444251d8597402378622a0c0cd2d2181819191800ede2185b');
INSERT INTO unpick.journal VALUES (8, 3, NULL, '\xb391e7a1fea0fcb46ab9452e3e6c421518ba01e6ffe42e79', '\x7801ad51bd4a034118dcb95c4e113b5f20a43591ef766ff76eef21f20469ee2e7b080a8206b115048b808d95b5b508fe55822f131323b682a5df45221e446cdc62d95dbe99d999698c9b02af1f93c7d1f94523c8f78682176eaede9fae23005e28e01f86409067039ce1603b93daa4d259250771a2f3c8d850da28b6ca699797646ca15462e2d2aad0c565ae72e99c2d8c2e8b888c8be420319488ffa4027ff1995d3c1c4feb2e6e7fba084222c08f0981dcd2021d4992ba24bba45a14a5a453329b44021bed61df65ed4e6b06665eef1f1195a5f0e0731ccd09eb8c4f96eb08780a73994ae137811aff825d8860caccf7a7cb99b907cdad701b087a598f0f54b504de1af07c81951746bf8dea68ef6eee9fe7e0653cfa7de5b3589d316272f985582b76ddfe4ef58c5a66555a1c99fe2332862d8cb016f009308990d3');
INSERT INTO unpick.journal VALUES (9, 9, NULL, '\x3e6c4215', '\x7801adccc10942310c00d0c68f824ed32669dab8cd6f9b22e849c7103ce8c92144f02c787117c1bb771dc237c09bbfa70e8ecfd77d7f3a0f8bbab1eddafdc0edf2795c190026c1c1ac8ccdc10176ab11a32cd194b0a51c0b8b06544e4a16ad742f5a89b2a4ae142cf54205cdb44aec95bd1863cbe2f35fabc1c117540c344e');
INSERT INTO unpick.layouts VALUES (1799456904882, 'public.docs', 16389, 1799456904882, '{"key": [0], "name": "docs", "reacts": false, "aliases": ["docs"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "tag", "slot": 1, "type": 25, "scale": null, "generated": false}, {"name": "sum", "slot": 2, "type": 25, "scale": null, "generated": false}, {"name": "body", "slot": 3, "type": 25, "scale": null, "generated": false}], "parents": [], "referenced": false}', true);
INSERT INTO unpick.layouts VALUES (1799456904883, 'public.items', 16398, 1799456904883, '{"key": [0], "name": "items", "reacts": false, "aliases": ["items"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "stock", "slot": 1, "type": 23, "scale": 0, "generated": false}, {"name": "price", "slot": 2, "type": 1700, "scale": -1, "generated": false}, {"name": "at", "slot": 3, "type": 1184, "scale": null, "generated": false}, {"name": "note", "slot": 4, "type": 25, "scale": null, "generated": false}, {"name": "raw", "slot": 5, "type": 17, "scale": null, "generated": false}], "parents": [], "referenced": false}', true);
INSERT INTO unpick.layouts VALUES (1799456904884, 'public.log', 16405, 1799456904884, '{"key": [], "name": "log", "reacts": false, "aliases": ["log"], "columns": [{"name": "line", "slot": 0, "type": 25, "scale": null, "generated": false}], "parents": [], "referenced": false}', true);
INSERT INTO unpick.layouts VALUES (1799456904885, 'public.bills_0', 16489, 1799456904885, '{"key": [0], "name": "bills_0", "reacts": false, "aliases": ["bills", "bills_0"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}], "parents": [], "referenced": false}', false);
INSERT INTO unpick.layouts VALUES (1799456904886, 'public.notes', 16496, 1799456904886, '{"key": [0], "name": "notes", "reacts": false, "aliases": ["notes"], "columns": [{"name": "id", "slot": 0, "type": 23, "scale": 0, "generated": false}, {"name": "bill", "slot": 1, "type": 23, "scale": 0, "generated": false}], "parents": [{"name": null, "slots": [1]}, {"name": "bills_0", "slots": [1]}], "referenced": false}', false);
INSERT INTO unpick.rulings VALUES (1, true, NULL);
INSERT INTO unpick.steps VALUES ('6d4d0fa913868008.1-66498b76c877a-d3ec102d5c34e2eb.1@0', '2027-01-09 01:08:57.178401+00');
SELECT pg_catalog.setval('unpick.ids', 1799456904886, true);
SELECT pg_catalog.setval('unpick.turns', 24, true);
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
CREATE EVENT TRIGGER unpick_rewrite ON table_rewrite
   EXECUTE FUNCTION unpick.follow_ddl();
ALTER EVENT TRIGGER unpick_rewrite ENABLE ALWAYS;
