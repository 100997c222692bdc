-- Brings the tables of format 2 up to date.
alter table unpick.inbox add old_tuple tid, add new_tuple tid;
alter table if exists unpick.unread add old_tuple tid, add new_tuple tid;
update unpick.installation set format = 3;
