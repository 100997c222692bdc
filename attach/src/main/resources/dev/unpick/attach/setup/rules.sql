-- What the rules say about each table that they name, which its layouts repeat. needs has the kind
-- of each column that they depend on.
create table if not exists unpick.rules (name text primary key, rel text not null, body jsonb not null, needs jsonb not null, key name[] not null);

create or replace function unpick.key_of(rel oid) returns name[] language sql stable set search_path = pg_catalog, pg_temp as $$
  select array(select (select attname from pg_attribute where (attrelid, attnum) = (rel, k))
    from pg_constraint, unnest(conkey) k where conrelid = rel and contype = 'p')
$$;

-- As to_regclass, which fails in a schema that the role may not use.
create or replace function unpick.table_named(rel text) returns regclass language sql stable set search_path = pg_catalog, pg_temp as $$
  select c.oid from parse_ident(rel) parts, pg_class c join pg_namespace n on n.oid = relnamespace
  where (nspname, relname) = (parts[1]::name, parts[2]::name)
$$;

create or replace function unpick.is_of_kind(rel oid, named text, kind text) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
  select exists (
    select from pg_attribute join pg_type t on t.oid = atttypid,
      lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
    where (attrelid, attname) = (rel, named::name) and (kind = ${KIND}
      or kind = 'whole number' and (base = any ('{int2,int4,int8}'::regtype[]) or base = 'numeric'::regtype and (modifier - 4) & 2047 = 0)))
$$;

-- Rules go by names, and so do the functions of their witnesses. Without this a migration could stop bills.
create or replace function unpick.guard_rules() returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  missing text;
begin
  -- If the role has lost its rights to a table, that is not the doing of a migration that leaves the table alone.
  select case when c.oid is null or not unpick.is_watched(c.oid) and (age(c.xmin) <= 0 or name not in (select unpick.out_of_reach()))
        then 'the table ' || name || ', and that it is recorded'
      -- Its layout keeps a key that is about to be added again. Without one, a row could be sent twice.
      when unpick.key_of(c.oid) <> key and (unpick.key_of(c.oid) <> '{}' or r.body ? 'send' or (
          select l.body -> 'key' = '[]' from unpick.layouts l where l.rel = c.oid order by id desc limit 1))
        then 'the primary key of ' || name
      when exists (select from unpick.touched o where o.rel = c.oid and needs ? o.name) then 'no column of ' || name || ' that they use to be touched'
      else (select format('the column %s.%s, of the type %s', name, need.key, need.value) from jsonb_each_text(needs) need
        where not unpick.is_of_kind(c.oid, need.key, need.value) limit 1) end
    into missing from unpick.rules r left join pg_class c on c.oid = unpick.table_named(r.rel) order by 1 limit 1;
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

create or replace function unpick.add_rules(name text, rel text, body jsonb, needs jsonb) returns void
language sql set search_path = pg_catalog, pg_temp as $$
  insert into unpick.rules values (name, rel, body, needs, unpick.key_of(rel::regclass))
$$;

-- A witness shows the rows that a table's rules read in other tables, as its transaction commits. Unpick has
-- those that the transaction wrote, and would otherwise know nothing of any that have never changed. A copy
-- needs none: if its source has never changed, no repair can change it.
-- A witness that cannot read all of its rows at once shows null, and the write commits. So does one in a
-- serializable transaction, where a read could make it or another fail. One with nothing to show says so,
-- unless a turn will prove that it has run.
create or replace function unpick.write_witness(own unpick.rules) returns void language plpgsql set search_path = pg_catalog, pg_temp as $do$
declare
  mark constant text := $$insert into unpick.inbox (turn, xid, at, rel, statement, new, boot, began)
    values (pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), %s, 'saw', %s, pg_postmaster_start_time(), now());$$;
  tables text;
  queries text;
  plain boolean;
begin
  select string_agg(format('%L::regclass', other.rel), ', '),
      string_agg(format(
        '(select json_agg(seen.*)::text from (select %s from only %s t where %s and t.xmin <> pg_current_xact_id()::xid limit %s) seen)',
        (select string_agg(format('case when t.%1$I is not null then concat(t.%1$I) end as %1$I', shown), ', ')
          from (select unnest(other.key)::text union select jsonb_array_elements_text(other.body -> 'read')) names (shown)),
        other.rel,
        -- The default collation yields to that of the other column, which is that of its index.
        (select string_agg(format(
            case own.needs ->> ours when 'text' then 't.%I = (select o.%I collate "default")' else 't.%I = o.%I' end, theirs, ours), ' and ')
          from unnest(case when children then link else other.key end, case when children then own.key else link end) pair (theirs, ours)),
        ${MOST_CHILDREN} + 1), ', '),
      bool_and(not jsonb_path_exists(other.needs, '$.* ? (!(@ like_regex "^((whole )?number|text|uuid|boolean)$"))'))
    into tables, queries, plain
    from (select distinct j.* from jsonb_array_elements(own.body -> 'derive') rule,
        jsonb_to_recordset(rule -> 'joins') j ("table" text, children boolean, link name[])
      where children or (select count(distinct source) from jsonb_path_query(rule, 'strict $.value.** ? (@.op == "COLUMN")') source) > 1) joins
      join unpick.rules other on other.name = joins."table";
  if queries is not null then
    -- The query names the witness's own table, so that a change of its types has it planned anew.
    execute format($$create or replace function unpick.witness_%s() returns trigger language plpgsql security definer
      set search_path = pg_catalog, pg_temp set row_security = off %s as %L$$,
      md5(own.name), case when not plain then $pinned$ ${PINNED} $pinned$ end, format($$
      declare
        tables regclass[] := array[tg_relid];
        shown text[] := array['null'];
        patience text := current_setting('lock_timeout');
        setting text;
      begin
        if current_setting('transaction_read_only')::boolean then
          return null;
        elsif current_setting('transaction_isolation') <> 'serializable' then
          begin
            setting := set_config('lock_timeout', '50ms', true);
            select array[%s], array[%s] into tables, shown from only %s o where o.ctid = new.ctid;
            setting := set_config('lock_timeout', patience, true);
          exception when others then
          end;
        end if;
        if array_remove(shown, null) = '{}' and current_setting('unpick.turn', true) is distinct from 'due' then
          shown[1] := '[]';
        end if;
        for place in 1..coalesce(cardinality(shown), 0) loop
          if shown[place] is not null then
            %s
          end if;
        end loop;
        return null;
      end$$, tables, queries, own.rel, format(mark, 'tables[place]', 'shown[place]')));
  end if;
end $do$;

-- Gives a table its witness, or puts that back. An undo writes as a replica, and so fires none.
create or replace function unpick.keep_witness(target regclass) returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  runs regproc := (select to_regproc('unpick.witness_' || md5(name)) from unpick.rules where name = unpick.name_of(target));
  state "char" := (select tgenabled from pg_trigger where (tgrelid, tgname) = (target, '~unpick witness'));
begin
  if runs is not null and state is null then
    execute format('create constraint trigger "~unpick witness" after insert or update on %s
      initially deferred for each row execute function %s()', target, runs);
  elsif runs is not null and state <> 'O' then
    execute format('alter table only %s enable trigger "~unpick witness"', target);
  end if;
end $$;
