-- Brings the tables of format 1 to format 2, and locks none of the application's. A writer may be
-- inside the old trigger meanwhile, so its sequence and the places of its columns stay.
lock table unpick.inbox;
drop sequence unpick.ids;

alter table unpick.inbox replica identity full;
alter table unpick.inbox rename turn to former_turn;
alter table unpick.inbox rename depth to former_depth;
alter table unpick.inbox add turn bigint, add abridged text, add boot timestamptz, add began timestamptz;
-- An entry that a dump has brought may have the xid of one that was written here since.
update unpick.inbox set turn = former_turn,
  boot = case when at >= pg_postmaster_start_time()
    and xmin::text not in (select xmin::text from unpick.inbox where age(xmin) > age(xid::xid)) then pg_postmaster_start_time() end,
  statement = case when former_depth > 1 or length(statement) = 4096 then null else statement end;
alter table unpick.inbox alter turn set default pg_current_wal_insert_lsn() - '0/0',
  alter boot set default pg_postmaster_start_time(), alter began set default now();

alter table unpick.journal add format int not null default 1;
alter table unpick.journal alter format drop default;

alter table unpick.layouts add dropped boolean not null default false;
update unpick.layouts set dropped = true where not exists (select from pg_class c where c.oid = rel);

-- Format 1 did not name its cluster.
alter table unpick.installation add owner bigint, replica identity full;
update unpick.installation set owner = 0;
