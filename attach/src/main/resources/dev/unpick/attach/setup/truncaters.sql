select format('%s may truncate the foreign table %s, and on PostgreSQL 15 no revocation could stop that',
    case grantee when 0 then 'public' else grantee::regrole::text end, c.oid::regclass) as objection,
  age(c.xmin) <= 0 as recent
from pg_foreign_table join pg_class c on c.oid = ftrelid, aclexplode(relacl)
where privilege_type = 'TRUNCATE' and grantee <> relowner and current_setting('server_version_num')::int < 160000
