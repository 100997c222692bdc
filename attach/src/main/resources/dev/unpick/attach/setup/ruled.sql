-- The tables as rules see them. Its parameter is the names that are excluded.
with every as (
  select oid, names, unwatchable from (${TABLES}) t
  union all select c.oid, array[case nspname when 'public' then '' else nspname || '.' end || relname] collate "default",
    case relkind when 'p' then 'it is partitioned' else 'it is a view' end
  from pg_class c join pg_namespace n on n.oid = relnamespace where relkind in ('p', 'v', 'm')),
columns as (
  select attrelid as rel, attnum, attname, attgenerated <> '' as generated, base, modifier,
    coalesce((select collisdeterministic from pg_collation where oid = attcollation), true) as deterministic,
    ${KIND} as kind
  from pg_attribute join pg_type t on t.oid = atttypid,
    lateral (select coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod)) b (base, modifier)
  where attnum > 0 and not attisdropped)
select jsonb_build_object('name', names[1], 'sql', (select format('%I.%I', nspname, relname)
    from pg_class c join pg_namespace n on n.oid = relnamespace where c.oid = e.oid),
  'obstacle', coalesce(unwatchable, case when names && ?::text[] then 'it is excluded'
    when p.oid is null then 'it has no primary key' end),
  'columns', array(
    select jsonb_build_object('name', attname, 'kind', kind, 'generated', generated, 'places',
      case when kind <> 'number' then null when base <> 'numeric'::regtype then 0 when modifier >= 0 then (modifier - 4) & 2047 end)
    from columns where rel = e.oid order by attnum),
  'key', array(select (select attname from pg_attribute where (attrelid, attnum) = (e.oid, k)) from unnest(p.conkey) k),
  'parents', array(
    select jsonb_build_object('table', (select names[1] from every where oid = f.confrelid), 'columns', coalesce((
      select array_agg(own.attname order by place)
      from pg_constraint theirs, unnest(theirs.conkey) with ordinality k (number, place)
        join columns sought on (sought.rel, sought.attnum) = (f.confrelid, number)
        left join columns own on (own.rel, own.attnum) = (e.oid, f.conkey[array_position(f.confkey, number)])
      where theirs.conrelid = f.confrelid and theirs.contype = 'p'
      having count(*) = cardinality(f.confkey) and bool_and(coalesce(sought.deterministic and own.kind = sought.kind
        and array[own.base, sought.base] <@ '{int2,int4,int8,text,varchar,uuid,date}'::regtype[]::oid[], false))), '{}'))
    from pg_constraint f where f.conrelid = e.oid and f.contype = 'f' and f.confrelid in (select oid from every)),
  'indexes', array(
    select to_jsonb(array(
      select coalesce((select attname from pg_attribute where (attrelid, attnum) = (e.oid, k)), '')
      from unnest(indkey[:indnkeyatts - 1]) k))
    from pg_index where indrelid = e.oid and indisvalid and indpred is null))
from every e left join pg_constraint p on p.conrelid = e.oid and p.contype = 'p'
