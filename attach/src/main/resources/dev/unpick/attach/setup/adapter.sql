-- Entries of the inbox that the adapter could not take. No undo of their transactions is made.
create table if not exists unpick.unread (like unpick.inbox);

-- The orders to erase. They are kept for ever, so that none deletes twice. xids are the transactions that
-- deleted their rows, after the number since. Up to through, the journal has nothing of those.
create table if not exists unpick.erasures (
  stamp bigint primary key, until bigint not null, since bigint not null, xids bigint[] not null default '{}',
  through bigint, rows bigint not null default 0, rowless int not null default 0, refusal text not null default '');
-- Their rows' names, until Unpick can no longer repeat them. heirs are the commits that gave other rows that key.
create table if not exists unpick.erased (
  stamp bigint references unpick.erasures on delete cascade, place bigint, generation bigint not null, key text not null,
  primary key (stamp, place));
alter table unpick.erased add column if not exists heirs bigint[];

-- Unpick had recorded the journal up to through when heard was the last order to erase that it knew of.
create table if not exists unpick.eras (heard bigint primary key, through bigint not null);

-- Rows of the journal as they were before an erasure, only until Unpick has been told of them.
create table if not exists unpick.unreported (last bigint primary key, body bytea not null);

-- The journal's last number when a ruling was made, which tells those of a history that is lost.
alter table unpick.rulings add column if not exists made_after bigint not null default 0;

-- A publication for all tables refuses changes to a table that has no identity.
alter table unpick.installation replica identity full;
alter table unpick.inbox replica identity full;
alter table unpick.small_entries replica identity full;
alter table unpick.unread replica identity full;

-- A text as it is, unless it has a character that Unicode lacks.
create or replace function unpick.legible(given text) returns text
language plpgsql stable strict set search_path = pg_catalog, pg_temp as $$
begin
  perform convert_to(given, 'UTF8');
  return given;
exception when untranslatable_character or character_not_in_repertoire then
  return regexp_replace(given, '[^[:ascii:]]', '?', 'g');
end $$;

-- A row as the journal has it. The text of a regclass or a regconfig depends on the path.
create or replace function unpick.image(anyelement) returns text language sql stable set search_path = pg_catalog, pg_temp as $$
  select concat($1)
$$;

-- A table, and the views and parent tables that show its rows.
create or replace function unpick.ways_to(rel oid) returns setof oid language sql stable set search_path = pg_catalog, pg_temp as $$
  with recursive ways (way) as (
    select rel
    union select above from ways, lateral (
      select inhparent from pg_inherits where inhrelid = way
      union select ev_class from pg_depend join pg_rewrite r on (classid, objid) = (r.tableoid, r.oid)
        where (refclassid, refobjid) = ('pg_class'::regclass, way)) next (above))
  table ways
$$;

-- Records that some rows have come back in a partition and left it at once, as its bounds have changed.
create or replace function unpick.pass_through(partition regclass, images text[], leaving boolean) returns void
language sql set search_path = pg_catalog, pg_temp as $$
  insert into unpick.inbox (turn, xid, at, rel, role, old, new, abridged, boot, began)
    select pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), partition, session_user,
      case when leaving then image else '' end, case when leaving then '' else image end, '', pg_postmaster_start_time(), now()
    from unnest(images) image
$$;

-- Where the functions of a table's checks and indexes look for what they name. A superuser runs
-- them, so beyond the table's schema and the default path it has none in which a stranger may create.
create or replace function unpick.path_of(rel oid) returns text language sql stable set search_path = pg_catalog, pg_temp as $$
  select concat_ws(', ', 'pg_catalog', relnamespace::regnamespace,
    (select nullif(reset_val, '') from pg_settings where name = 'search_path'),
    (select string_agg(quote_ident(nspname), ', ' order by n.oid) from pg_namespace n
      where nspname !~ '^(pg_.*|information_schema|unpick)$' and not exists (
        select from (select nspowner union select grantee from aclexplode(nspacl) where privilege_type = 'CREATE') may (who)
          left join pg_roles r on r.oid = who
        where r.oid is null or not (rolname = 'pg_database_owner' or pg_has_role(r.oid, relowner, 'member')))),
    'pg_temp')
  from pg_class where oid = rel
$$;

-- A superuser may be upgrading another role's installation, whose triggers and adapter need the new tables.
do $$
declare
  installer regrole := (select relowner from pg_class where oid = 'unpick.installation'::regclass);
  added regclass;
begin
  for added in select oid from pg_class where relnamespace = 'unpick'::regnamespace and relkind in ('r', 'v') and relowner <> installer loop
    execute format('alter table %s owner to %s', added, installer);
  end loop;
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
