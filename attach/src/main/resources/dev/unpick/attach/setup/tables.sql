select c.oid,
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
where c.relkind in ('r', 'f') and n.nspname !~ '^(pg_.*|information_schema|unpick)$'
