-- Brings the tables of format 1 up to date. No writer may be inside the old trigger meanwhile.
do $$
declare
  target regclass;
begin
  for target in select tgrelid from pg_trigger where tgname = '!unpick' loop
    execute format('lock table only %s in share row exclusive mode', target);
  end loop;
end $$;

drop event trigger if exists unpick_ddl;
drop event trigger if exists unpick_rewrite;
drop sequence unpick.turns, unpick.ids;

alter table unpick.inbox replica identity full;
update unpick.inbox set statement = null where depth > 1 or length(statement) = 4096;
alter table unpick.inbox drop depth, add abridged text, add boot timestamptz, add began timestamptz;

alter table unpick.journal add format int not null default 1;
alter table unpick.journal alter format drop default;

alter table unpick.layouts add dropped boolean not null default false;
update unpick.layouts set dropped = true where not exists (select from pg_class c where c.oid = rel);

-- A cluster that took a journal of format 1 has the claim 0. If it blocks nobody, the next adapter's is taken.
alter table unpick.installation add owner bigint, replica identity full;
update unpick.installation set format = 2,
  owner = case when pg_get_functiondef('unpick.admitted'::regproc) like '%unpick.refuse%' then 0 end;
