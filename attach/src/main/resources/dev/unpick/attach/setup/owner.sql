
-- A superuser may be changing another role's installation, and that role has to replace the new functions later.
do $$
declare
  installer regrole := (select relowner from pg_class where oid = 'unpick.installation'::regclass);
  added regprocedure;
begin
  for added in select oid from pg_proc where pronamespace = 'unpick'::regnamespace and proowner <> installer and proname <> 'follow_ddl' loop
    execute format('alter function %s owner to %s', added, installer);
  end loop;
end $$;
