-- What the rules say about each table that they name, which its layouts repeat. needs has the kind
-- of each column that they depend on.
create table if not exists unpick.rules (name text primary key, rel text not null, body jsonb not null, needs jsonb not null, key name[] not null);

create or replace function unpick.key_of(rel oid) returns name[] language sql stable set search_path = pg_catalog, pg_temp as $$
  select array(select (select attname from pg_attribute where (attrelid, attnum) = (rel, k))
    from pg_constraint, unnest(conkey) k where conrelid = rel and contype = 'p')
$$;

-- Rules go by names, and so do the functions of their witnesses. Without this a migration could
-- stop bills, or the application's writes.
create or replace function unpick.guard_rules() returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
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
          where (attrelid, attname) = (to_regclass(rel), need.key) and need.value = ${KIND})
        limit 1) end
    into missing from unpick.rules r order by 1 limit 1;
  if missing is not null then
    raise dependent_objects_still_exist using message = 'The rules of Unpick need ' || missing,
      hint = 'First run `unpick attach install --rules` with rules that do not.';
  end if;
end $$;

create or replace function unpick.drop_rules() returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  witness regproc;
begin
  delete from unpick.rules;
  for witness in select oid from pg_proc where pronamespace = 'unpick'::regnamespace and proname ^@ 'witness_' loop
    execute format('drop function %s cascade', witness);
  end loop;
end $$;

-- A witness runs as its transaction commits, and an undo fires none.
create or replace function unpick.add_rules(name text, rel text, body jsonb, needs jsonb, witness text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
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
end $$;
