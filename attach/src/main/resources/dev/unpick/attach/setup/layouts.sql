-- A table's columns, and whether its rows keep their meaning when those change.
-- The columns that an undo sets to the present. Like a generated one, such a column is no cell.
create table if not exists unpick.touched (rel regclass, name name, primary key (rel, name));

create or replace function unpick.may_touch(rel oid, slot int2) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
  select atttypid in ('timestamp'::regtype, 'timestamptz'::regtype) and attgenerated = ''
    and not exists (select from pg_constraint where conrelid = rel and contype = 'p' and slot = any (conkey))
  from pg_attribute where (attrelid, attnum) = (rel, slot)
$$;

create or replace function unpick.touch(given text, wanted boolean) returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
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

-- Where a type has enums, with their labels. Those in a range are opaque: no renaming is followed there.
create or replace function unpick.form_of(type oid) returns jsonb language plpgsql stable set search_path = pg_catalog, pg_temp as $$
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
end $$;

-- The enums within a column of a layout, in order. Release 0.6.0 had one list of all their labels.
create or replace function unpick.enums_in(described jsonb) returns table (labels jsonb, opaque boolean, place bigint)
language sql stable set search_path = pg_catalog, pg_temp as $$
  select it -> 'labels', it ? 'opaque', n
  from jsonb_path_query(coalesce(described -> 'form', described), 'strict $.** ? (exists (@.labels))') with ordinality found (it, n)
$$;

create or replace function unpick.name_of(rel oid) returns text language sql stable set search_path = pg_catalog, pg_temp as $$
  select case nspname when 'public' then '' else nspname || '.' end || relname
  from pg_class c join pg_namespace n on n.oid = relnamespace where c.oid = rel
$$;

create or replace function unpick.describe(rel oid) returns jsonb language sql stable set search_path = pg_catalog, pg_temp as $$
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
    || coalesce((select jsonb_build_object('rules', r.body) from unpick.rules r where r.name = unpick.name_of(describe.rel)), '{}')
$$;

-- Whether every value of a column means the same in its next form. In a name, it must read the same too.
create or replace function unpick.keeps_values(a jsonb, b jsonb, names_rows boolean, rewritten boolean, restored boolean)
returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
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

-- Whether what is known of a table's rows ends with its earlier layout.
create or replace function unpick.ends_generation(earlier unpick.layouts, described jsonb, rewritten boolean)
returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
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
$$;

-- By slot, what every row holds in each column that has just been added without a rewrite.
create or replace function unpick.fillings(earlier unpick.layouts) returns jsonb language sql stable
set search_path = pg_catalog, pg_temp ${PINNED} as $$
  select jsonb_object_agg(attnum - 1, array_to_string(attmissingval, '')) from pg_attribute
  where attrelid = earlier.rel and attnum > 0 and not attisdropped and attgenerated = ''
    and not jsonb_path_query_array(earlier.body, '$.columns.slot') @> to_jsonb(attnum - 1)
$$;

-- Whether the statement that is changing a column's type is seen to have no USING, but for a plain cast.
create or replace function unpick.only_casts(callers text) returns boolean language sql stable set search_path = pg_catalog, pg_temp as $$
  select strpos(callers, E'\nSQL function') = 0 and said is not null and regexp_count(said, '\musing\M') = (
      select count(*) from regexp_matches(said,
        $r$\m(?:alter|column) ("[^"]+"|\w+) (?:set data )?type ([\w ]+(?:\([\d, ]+\))?) using ("[^"]+"|\w+)(?: ?:: ?([\w ]*\w(?:\([\d, ]+\))?))? ?(?=[,;"']|$)$r$, 'g') part
      where part[1] = part[3] and (part[4] is null or part[4] = part[2]))
  from substring(regexp_replace(lower(concat(current_query(), ';', callers)), '\s+', ' ', 'g') from '\malter\M.*') said
$$;

-- Notes a table's columns if they have changed. See unpick.watch for the causes.
create or replace function unpick.note_layout(target regclass, cause text) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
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
end $$;
