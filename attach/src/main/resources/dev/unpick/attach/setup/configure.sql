drop event trigger if exists unpick_ddl;
drop event trigger if exists unpick_rewrite;
drop event trigger if exists unpick_drop;

-- A pool's transaction notes the name of its first write. This is inlined, so it costs no query.
do $do$
begin
  execute format($$create or replace function unpick.admits_name() returns boolean language sql return
    case when session_user::text <> all (%L::text[]) then true
      else coalesce(nullif(current_setting('unpick.writer', true), ''), set_config('unpick.writer', %2$s, true)) = %2$s end$$,
    pools, $$concat('as ', current_setting('unpick.principal', true))$$) from unpick.installation;
end $do$;

do $$
begin
  perform unpick.watch(oid, 'installation') from pg_class where relkind in ('r', 'f');
end $$;

create event trigger unpick_ddl on ddl_command_end execute function unpick.follow_ddl();
create event trigger unpick_rewrite on table_rewrite execute function unpick.follow_ddl();
create event trigger unpick_drop on sql_drop execute function unpick.follow_ddl();
alter event trigger unpick_drop enable always;
alter event trigger unpick_ddl enable always;
alter event trigger unpick_rewrite enable always;
