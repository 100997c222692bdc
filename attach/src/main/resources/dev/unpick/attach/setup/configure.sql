${RULES}
select unpick.write_witness(r) from unpick.rules r;

-- A pool's transaction notes the name of its first write. These are inlined, so they cost no query.
do $do$
begin
  execute format($$create or replace function unpick.lacks_name() returns boolean language sql return
    %L and session_user::text = any (%L::text[]) and coalesce(current_setting('unpick.principal', true), '') = ''
      and current_setting('session_replication_role') <> 'replica'$$, requires_name, pools) from unpick.installation;
  execute format($$create or replace function unpick.admits_name(caller text) returns boolean language sql return
    case when session_user::text <> all (%L::text[]) then true
      when %L and %3$s = 'as ' then not unpick.lacks_name()
      else coalesce(nullif(current_setting('unpick.writer', true), ''), set_config('unpick.writer', %3$s, true)) = %3$s end$$,
    pools, requires_name, $$('as ' || coalesce(caller, ''))$$) from unpick.installation;
end $do$;

do $$
begin
  perform unpick.watch(oid, 'installation') from pg_class where relkind in ('r', 'f');
  perform unpick.guard_rules();
end $$;
