-- Entries of the inbox that the adapter could not take. No undo of their transactions is made.
create table unpick.unread (like unpick.inbox);

-- A publication for all tables refuses changes to a table that has no identity.
alter table unpick.installation replica identity full;
alter table unpick.inbox replica identity full;
alter table unpick.unread replica identity full;

-- A text as it is, unless it has a character that Unicode lacks.
create function unpick.legible(given text) returns text
language plpgsql stable strict set search_path = pg_catalog, pg_temp as $$
begin
  perform convert_to(given, 'UTF8');
  return given;
exception when untranslatable_character or character_not_in_repertoire then
  return regexp_replace(given, '[^[:ascii:]]', '?', 'g');
end $$;

-- Where the functions of a table's checks and indexes look for what they name. A superuser runs
-- them, so beyond the table's schema and the default path it has none in which a stranger may create.
create function unpick.path_of(rel oid) returns text language sql stable set search_path = pg_catalog, pg_temp as $$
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
