-- All that Unpick adds to a database is this schema, and the triggers that call into it.
create schema unpick;

create table unpick.installation (
  format int not null, service text not null, journal bigint not null,
  pools text[] not null, excluded text[] not null);

-- It starts at the time, so that no later installation repeats an id.
create sequence unpick.ids;
select setval('unpick.ids', (extract(epoch from clock_timestamp()) * 1000)::bigint);

-- Row changes wait here until the adapter packs them into the journal. An entry with no role is a
-- mark: its statement is 'layout' or 'undo', and its new image a number.
create sequence unpick.turns;
create table unpick.inbox (
  turn bigint, xid xid8, at timestamptz, rel regclass, depth int,
  role text, label text, receipts text, statement text, old text, new text);
create index on unpick.inbox (xid);

-- The transactions first to last, compressed, with a hash of each row that they changed.
-- reaches is the earliest transaction that an undo among them was about.
create table unpick.journal (
  last bigint primary key, first bigint not null, reaches bigint, rows bytea not null, body bytea not null);
alter table unpick.journal alter rows set storage external, alter body set storage external;
create index on unpick.journal (last) where reaches is not null;

-- Every set of columns that a table has had. oid differs from rel once a dump has been restored.
create table unpick.layouts (
  id bigint primary key, rel regclass not null, oid oid not null, generation bigint not null,
  body jsonb not null, packed boolean not null default false);
create index on unpick.layouts (rel, id);

create table unpick.rulings (number bigint primary key, cancelled boolean not null, recast text);
create table unpick.steps (key text collate "C" primary key, at timestamptz not null default now());
create table unpick.exposures (
  repair bigint, rel regclass, name text not null, columns text[] not null, keys text[] not null,
  since bigint not null, until bigint not null, primary key (repair, rel));

create function unpick.mark(what text, number bigint) returns void language sql set search_path = pg_catalog, pg_temp as $$
  insert into unpick.inbox (turn, xid, at, statement, new)
    values (nextval('unpick.turns'), pg_current_xact_id(), clock_timestamp(), what, number::text)
$$;

-- The adapter replaces it when somebody is revoked. It is inlined, so it costs no query.
create function unpick.admitted() returns text language sql stable return session_user::text;

create function unpick.refuse(who text) returns text language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;

create function unpick.refuse_truncate() returns trigger language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  raise feature_not_supported using
    message = format('Unpick could not undo a TRUNCATE of %I', tg_table_name), hint = 'Use DELETE.';
end $$;

-- The images of a large row's update, with a digest for each long value that stays.
create function unpick.abridge(rel oid, old anyelement, new anyelement) returns text[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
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
end $$;

-- Two triggers with one body. Settings cost time, so only tables whose text depends on them get
-- them. The other runs under its caller's search_path, and so qualifies every name.
do $do$
declare
  entry constant text := $$
    insert into unpick.inbox values (
      pg_catalog.nextval('unpick.turns'), pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), tg_relid,
      pg_catalog.pg_trigger_depth(), unpick.admitted(),
      pg_catalog.current_setting('unpick.principal', true), pg_catalog.current_setting('unpick.receipts', true),
      case when tg_op operator(pg_catalog.=) 'UPDATE' then pg_catalog.left(pg_catalog.current_query(), 4096) end,
      %s, %s);$$;
  body constant text := format($$
    begin
      if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 and tg_op operator(pg_catalog.=) 'UPDATE' then
        declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin %s end;
      else %s
      end if;
      return new;
    end$$,
    format(entry, 'images[1]', 'images[2]'), format(entry, 'pg_catalog.concat(old)', 'pg_catalog.concat(new)'));
begin
  execute format('create function unpick.capture_plain() returns trigger language plpgsql security definer as %L', body);
  execute format($$create function unpick.capture() returns trigger language plpgsql security definer
    set search_path = pg_catalog, pg_temp set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'postgres'
    set extra_float_digits = 3 set bytea_output = 'hex' set lc_monetary = 'C' as %L$$, body);
end $do$;

create function unpick.is_watched(rel oid) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
select exists (
  select from (${TABLES}) t, unpick.installation i
  where t.oid = rel and t.unwatchable is null and not t.names && i.excluded)
$$;

create function unpick.describe(rel oid) returns jsonb language sql stable set search_path = pg_catalog, pg_temp as $$
  with family as (select rel as oid union select relid from pg_partition_ancestors(rel))
  select jsonb_build_object(
    'name', (select t.names[1] from (${TABLES}) t where t.oid = rel),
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
      select jsonb_build_object('name', (select t.names[1] from (${TABLES}) t where t.oid = f.confrelid),
        'slots', array(select f.conkey[array_position(f.confkey, k)] - 1 from unnest(p.conkey) k))
      from pg_constraint f join pg_constraint p on p.conrelid = f.confrelid and p.contype = 'p'
      where f.conrelid = rel and f.contype = 'f' and f.confkey @> p.conkey order by f.conname),
    'referenced', exists (select from pg_trigger join pg_constraint c on c.oid = tgconstraint where tgrelid = rel and confrelid = rel),
    'reacts', exists (select from pg_rewrite where ev_class = rel) or exists (
      select from pg_trigger where tgrelid = rel and not tgisinternal and tgtype & 16 <> 0 and tgname <> '!unpick'))
$$;

-- Gives a table its triggers, and notes its columns if they have changed. Its own statements call
-- it again through the event trigger, so each step first looks whether it is still needed.
create function unpick.watch(target regclass, converted boolean) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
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
end $$;

create function unpick.follow_ddl() returns event_trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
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
end $$;

-- Default privileges may have granted some of this to the application.
do $$
declare
  grantee text;
begin
  for grantee in
    select distinct case a.grantee when 0 then 'public' else a.grantee::regrole::text end
    from pg_namespace n left join pg_class c on c.relnamespace = n.oid, aclexplode(n.nspacl || c.relacl) a
    where nspname = 'unpick' and a.grantee <> nspowner
  loop
    execute format('revoke all on schema unpick from %1$s; revoke all on all tables in schema unpick from %1$s;
      revoke all on all sequences in schema unpick from %1$s', grantee);
  end loop;
end $$;
