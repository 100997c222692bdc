drop event trigger if exists unpick_ddl, unpick_rewrite, unpick_drop;
create event trigger unpick_ddl on ddl_command_end execute function unpick.follow_ddl();
create event trigger unpick_rewrite on table_rewrite execute function unpick.follow_ddl();
create event trigger unpick_drop on sql_drop execute function unpick.follow_ddl();
alter event trigger unpick_drop enable always;
alter event trigger unpick_ddl enable always;
alter event trigger unpick_rewrite enable always;
