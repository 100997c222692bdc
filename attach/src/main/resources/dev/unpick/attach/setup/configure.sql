${RULES}
-- A pool's transaction notes the name of its first write. This is inlined, so it costs no query.
do $do$
begin
  execute format($$create or replace function unpick.admits_name(caller text) returns boolean language sql return
    case when session_user::text <> all (%L::text[]) then true
      when %L and %3$s = 'as ' then current_setting('session_replication_role') = 'replica'
      else coalesce(nullif(current_setting('unpick.writer', true), ''), set_config('unpick.writer', %3$s, true)) = %3$s end$$,
    pools, requires_name, $$('as ' || coalesce(caller, ''))$$) from unpick.installation;
end $do$;

do $$
begin
  perform unpick.watch(oid, 'installation') from pg_class where relkind in ('r', 'f');
  perform unpick.guard_rules();
end $$;
