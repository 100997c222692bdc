drop event trigger if exists unpick_ddl;
drop event trigger if exists unpick_rewrite;

do $$
declare
  statement text;
begin
  for statement in
    select format('drop trigger %I on %s', tgname, tgrelid::regclass) from pg_trigger
    where tgname in ('!unpick', '!unpick truncate') and not unpick.is_watched(tgrelid)
  loop
    execute statement;
  end loop;
  perform unpick.watch(oid, false) from pg_class where relkind = 'r';
end $$;

create event trigger unpick_ddl on ddl_command_end execute function unpick.follow_ddl();
create event trigger unpick_rewrite on table_rewrite execute function unpick.follow_ddl();
alter event trigger unpick_ddl enable always;
alter event trigger unpick_rewrite enable always;
