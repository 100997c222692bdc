-- Brings the tables of format 3 to format 4.
alter table unpick.inbox add by_trigger boolean, add path text;
alter table if exists unpick.unread add by_trigger boolean, add path text;
alter table unpick.layouts add filled jsonb;
alter table unpick.installation add requires_name boolean not null default false;
drop function if exists unpick.watch(regclass, boolean);
alter table unpick.rulings add derived text;
alter table unpick.exposures drop keys;
update unpick.installation set format = 4;
