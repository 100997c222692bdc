-- Brings the tables of format 2 to format 3.
alter table unpick.inbox add old_tuple tid, add new_tuple tid, add shares_key boolean;
alter table if exists unpick.unread add old_tuple tid, add new_tuple tid, add shares_key boolean;
alter table unpick.rulings add whole boolean not null default false;
alter table unpick.rulings alter whole set default true;
update unpick.installation set format = 3;
