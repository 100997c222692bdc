-- Brings the tables of format 3 to format 4.
drop event trigger if exists unpick_ddl, unpick_rewrite, unpick_drop;
alter table unpick.inbox add by_trigger boolean;
alter table if exists unpick.unread add by_trigger boolean;
alter table unpick.layouts add filled jsonb;
drop function if exists unpick.watch(regclass, boolean);
update unpick.installation set format = 4;
