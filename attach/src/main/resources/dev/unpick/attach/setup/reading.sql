-- Who has read the journal last: a cluster's claim, its history, and the last number that it has recorded.
-- Others may have read the entries up to shared_through, and have ordered the undos in the other range.
-- shared_xids were prepared when it came. home tells the inbox that it came to from a copy of that.
create table unpick.reading (
  claim bigint, history bigint not null default 0, recorded bigint not null default 0, shared_through bigint not null default 0,
  undone_after bigint not null default 0, undone_through bigint default 0,
  shared_xids bigint[] not null default '{}', home text not null default ${HOME});
alter table unpick.reading replica identity full;
