-- What runs in the application's transactions. It leaves nothing in their sessions.
create or replace function unpick.mark(what text, number bigint) returns void language sql set search_path = pg_catalog, pg_temp as $$
  insert into unpick.inbox (turn, xid, at, statement, new, boot, began)
    values (pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), what, number::text,
      pg_postmaster_start_time(), now())
$$;

create or replace function unpick.refuse(who text) returns text language plpgsql stable set search_path = pg_catalog, pg_temp as $$
begin
  raise insufficient_privilege using message = who || ' is revoked in Unpick';
end $$;

create or replace function unpick.refuse_name() returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  if coalesce(current_setting('unpick.principal', true), '') = '' and (select requires_name from unpick.installation) then
    raise insufficient_privilege using message = format('%I is a pool, and must name its caller', session_user),
      hint = 'Use SET LOCAL unpick.principal, after BEGIN. Outside a transaction block it has no effect.';
  end if;
  raise invalid_transaction_state using
    message = format('This transaction has written under another name than %L', coalesce(current_setting('unpick.principal', true), '')),
    hint = 'Unpick undoes a transaction whole. Set unpick.principal before its first write, and commit before the next name.';
end $$;

-- The capture runs when its statement has ended. Its condition calls this as a row is written under a new name.
create or replace function unpick.note_name() returns boolean language plpgsql security definer as $$
declare
  caller pg_catalog.text := pg_catalog.current_setting('unpick.principal', true);
begin
  if not unpick.admits_name(caller) then
    perform unpick.refuse_name();
  end if;
  return pg_catalog.set_config('unpick.writer', pg_catalog.concat('as ', caller), true) is not null;
end $$;
grant execute on function unpick.note_name to public;

create or replace function unpick.refuse_truncate() returns trigger language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  raise feature_not_supported using
    message = format('Unpick could not undo a TRUNCATE of %I', tg_table_name), hint = 'Use DELETE.';
end $$;

-- A writer takes its turn as it commits if others' rules read its rows, since those see the old values
-- until then. So it does if its key is deferrable, since that check can wait for another transaction.
-- The deferred triggers are on a table of their own, since PostgreSQL refuses to alter one that has a
-- trigger pending. The first only queues the second, which then outlasts the application's own deferred
-- triggers and a SET CONSTRAINTS. Settings cost time, so these run under their caller's search_path, and
-- qualify every name. In a transaction that has been made read-only, the last write's turn has to do.
create or replace function unpick.await_turn() returns text language plpgsql as $$
begin
  insert into unpick.due_turns default values;
  return pg_catalog.set_config('unpick.turn', 'due', true);
end $$;

-- For deferrable keys. The capture itself awaits the turn of a table that rules read.
create or replace function unpick.take_turn() returns trigger language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
  if current_setting('unpick.turn', true) is distinct from 'due' and not current_setting('transaction_read_only')::boolean then
    perform unpick.await_turn();
  end if;
  return null;
end $$;

create or replace function unpick.put_turn_off() returns trigger language plpgsql security definer set enable_seqscan = off as $$
begin
  if pg_catalog.texteq(pg_catalog.current_setting('transaction_read_only'), 'off') then
    set constraints unpick.take_last_turn deferred;
    delete from unpick.due_turns where ctid operator(pg_catalog.=) new.ctid;
  end if;
  return null;
end $$;

-- The transactions that are open, in the form of a snapshot, for one whose own snapshot is too old to say.
-- It asks about each that has begun since, until PostgreSQL says that an xid is in the future.
create or replace function unpick.still_open() returns text language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  taken pg_snapshot := pg_current_snapshot();
  own bigint := pg_current_xact_id()::text;
  next bigint := pg_snapshot_xmax(taken)::text;
  listed xid8;
  running text[];
begin
  for listed in select pg_snapshot_xip(taken) loop
    if pg_xact_status(listed) = 'in progress' then
      running := running || listed::text;
    end if;
  end loop;
  begin
    loop
      if next <> own and pg_xact_status(next::text::xid8) = 'in progress' then
        running := running || next::text;
      end if;
      next := next + 1;
    end loop;
  exception when invalid_parameter_value then
  end;
  return format('%s:%s:%s', pg_snapshot_xmin(taken), next, array_to_string(running, ','));
end $$;

create or replace function unpick.take_last_turn() returns trigger language plpgsql security definer as $$
declare
  due pg_catalog.text := pg_catalog.set_config('unpick.turn', '', true);
  -- The insert's snapshot is younger, so whoever that lacks commits after this.
  place pg_catalog.int8 := pg_catalog.pg_current_wal_insert_lsn() operator(pg_catalog.-) '0/0'::pg_catalog.pg_lsn;
begin
  if pg_catalog.texteq(pg_catalog.current_setting('transaction_read_only'), 'off') then
    insert into unpick.inbox (turn, xid, at, statement, old, new, boot, began)
      values (place, pg_catalog.pg_current_xact_id(), pg_catalog.clock_timestamp(), 'turn',
        case when pg_catalog.texteq(pg_catalog.current_setting('transaction_isolation'), 'read committed')
          then pg_catalog.concat(pg_catalog.pg_current_snapshot()) else unpick.still_open() end,
        case when pg_catalog.texteq(pg_catalog.current_setting('session_replication_role'), 'replica') then '1' else '0' end,
        pg_catalog.pg_postmaster_start_time(), pg_catalog.now());
  end if;
  return null;
end $$;

do $$
begin
  if to_regclass('unpick.due_turns') is null then
    create unlogged table unpick.due_turns ();
    create constraint trigger take_turn after insert on unpick.due_turns initially deferred for each row execute function unpick.put_turn_off();
    alter table unpick.due_turns enable always trigger take_turn;
    create constraint trigger take_last_turn after delete on unpick.due_turns initially deferred for each row execute function unpick.take_last_turn();
    alter table unpick.due_turns enable always trigger take_last_turn;
  end if;
end $$;

-- For the tables that are not recorded.
create or replace function unpick.guard() returns trigger language plpgsql security definer as $$
declare
  who pg_catalog.text := unpick.admitted();
begin
  if unpick.lacks_name() then
    perform unpick.refuse_name();
  end if;
  return coalesce(new, old);
end $$;

-- The stack of calls in PostgreSQL's English words, or null if the role cannot have those. A SET clause
-- would fail every call once the role has lost the right to that setting.
create or replace function unpick.callers() returns text language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  spoken text := current_setting('lc_messages');
  switches boolean := spoken <> 'C' and has_parameter_privilege('lc_messages', 'set');
  stack text;
begin
  if switches then
    stack := set_config('lc_messages', 'C', true);
  end if;
  get diagnostics stack = pg_context;
  if switches then
    spoken := set_config('lc_messages', spoken, true);
  end if;
  return case when stack ^@ 'PL/pgSQL function unpick.callers() line ' then stack end;
end $$;

-- The text of an update that is long, prepared, or inside a function. The last kind starts with
-- "do;". It is "?" if it cannot be told, and "=" if it is the transaction's last long one again.
create or replace function unpick.statement() returns text
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  said text;
  caller text := unpick.callers();
  stamp text := extract(epoch from statement_timestamp());
begin
  if caller is null then
    return '?';
  end if;
  caller := substr(caller, nullif(strpos(caller, E'\nSQL '), 0) + 1);
  if caller ^@ 'SQL statement "' then
    said := 'do;' || split_part(split_part(substr(caller, 16) || E'\nPL/', E'"\nPL/', 1), E'"\nSQL ', 1);
  elsif caller is not null then
    select 'do;' || string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n;') into said
      from pg_proc where proname = split_part(caller, '"', 2)::name;
  elsif stamp = current_setting('unpick.said', true) then
    return '=';
  else
    said := current_query();
    if left(said, 4096) ilike '%execute%' then
      select coalesce('do;' || string_agg(statement || E'\n;', ''), '') || said into said
        from pg_prepared_statements where lower(name) in (
          select lower(btrim(word[1], '"')) from regexp_matches(said, $r$\mexecute\s+("[^"]+"|[^\s(;]+)$r$, 'gi') word);
    end if;
  end if;
  if said is null or octet_length(said) > 4 << 20 then
    return '?';
  elsif length(left(said, 4097)) > 4096 then
    stamp := case when caller is null then stamp else hashtextextended(said, 0)::text end;
    if stamp = current_setting('unpick.said', true) then
      return '=';
    end if;
    perform set_config('unpick.said', stamp, true);
  end if;
  return said;
end $$;

-- The images of a large row's update, with a digest for each long value that stays, and those slots.
-- A value that can be sent stays whole, since the row may be new.
create or replace function unpick.abridge(rel oid, old anyelement, new anyelement) returns text[]
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  keys int2[] := (select conkey from pg_constraint where conrelid = rel and contype = 'p');
  sent jsonb := (
    select jsonb_path_query_array(body, '$.rules.send.members.column') from unpick.layouts l where l.rel = abridge.rel order by id desc limit 1);
  same_key text;
  olds text;
  news text;
  slots text;
  images text[];
begin
  select string_agg(same, ' and ') filter (where attnum = any (keys)),
      string_agg(format(cell, '$1', attname, long), ', ' order by attnum),
      string_agg(format(cell, '$2', attname, long), ', ' order by attnum),
      string_agg(format('case when %s then %s end', long, attnum - 1), ', ')
    into same_key, olds, news, slots
    from pg_attribute,
      format('concat(($1).%1$I) = concat(($2).%1$I) collate "C"', attname) same,
      format('%L and stays and length(concat(($1).%I)) > %s and %s',
        -- The digest of an enum's value would change with its name.
        attnum <> all (keys) and (atttypid < 16384 or unpick.form_of(atttypid) = '{}'), attname,
        case when sent @> to_jsonb(attname) then ${MOST_SENT} else 1024 end, same) long,
      concat('case when num_nulls((%1$s).%2$I) = 1 then null when %3$s',
        ' then ''sha256:'' || encode(sha256(convert_to(unpick.legible(concat((%1$s).%2$I) collate "C"), ''UTF8'')), ''hex'')',
        ' else concat((%1$s).%2$I) end') cell
    where attrelid = rel and attnum > 0 and not attisdropped;
  execute format('select array[concat(row(%s)), concat(row(%s)), array_to_string(array[%s], '' '')] from (select %s) key (stays)',
      olds, news, slots, coalesce(same_key, 'false'))
    into images using old, new;
  return images;
end $$;

-- Most of what an insert costs is for each of its columns, so a small entry of the inbox waits here as
-- one value. A large one would be read whole for each field.
do $$
begin
  if to_regclass('unpick.small_entries') is null then
    create type unpick.entry as (
      turn pg_lsn, at timestamptz, boot timestamptz, began timestamptz, rel regclass, old_tuple tid, new_tuple tid, shares_key boolean,
      by_trigger boolean, role text, label text, receipts text, path text, statement text, old text, new text, abridged text);
    create table unpick.small_entries (xid xid8, entry unpick.entry);
    create index on unpick.small_entries (xid);
  end if;
end $$;

create or replace view unpick.waiting as
  select ctid::text as place, xmin as stored_by, xid, ${ENTRY} from unpick.inbox
  union all select '+' || ctid, xmin, xid, ((entry).turn - '0/0')::bigint, (entry).at, (entry).boot, (entry).began, (entry).rel,
    (entry).old_tuple, (entry).new_tuple, (entry).shares_key, (entry).by_trigger, (entry).role, (entry).label, (entry).receipts,
    (entry).path, (entry).statement, (entry).old, (entry).new, (entry).abridged
  from unpick.small_entries;

create or replace function unpick.enter_large(e unpick.entry) returns void language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  insert into unpick.inbox (xid, ${ENTRY})
    values (pg_current_xact_id(), e.turn - '0/0', e.at, e.boot, e.began, e.rel, e.old_tuple, e.new_tuple, e.shares_key,
      e.by_trigger, e.role, e.label, e.receipts, e.path, e.statement, e.old, e.new, e.abridged);
end $$;

-- Whether this process applies a subscription, and that or another brings the publisher's own entries.
create or replace function unpick.gets_entries() returns boolean language plpgsql set search_path = pg_catalog, pg_temp as $$
begin
  return exists (select from pg_subscription_rel where srrelid = 'unpick.small_entries'::regclass)
    and exists (select from pg_stat_get_subscription(null) worker where worker.pid = pg_backend_pid());
end $$;

-- For the writer of a tuple that seems no older than this transaction. A frozen one may seem to be in the future.
create or replace function unpick.has_committed(writer xid) returns boolean language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
  whole xid8 := (pg_current_xact_id()::text::bigint - age(writer))::text;
begin
  return case when whole < pg_snapshot_xmax(pg_current_snapshot()) then pg_xact_status(whole) = 'committed' else false end;
end $$;

-- Three triggers with one body. Settings cost time, so only tables whose text depends on them get
-- them. Two run under their caller's search_path, so the body qualifies every name.
-- A trigger has one argument if its table's key is deferrable, and otherwise two if rules read its rows.
-- A subscription may not fire deferred triggers, and only a key is worth that risk.
do $do$
declare
  entry constant text := $$row(
    pg_catalog.pg_current_wal_insert_lsn(), pg_catalog.clock_timestamp(), pg_catalog.pg_postmaster_start_time(), pg_catalog.now(),
    tg_relid, old.ctid, new.ctid, tg_nargs operator(pg_catalog.=) 1 or nested, pg_catalog.pg_trigger_depth() operator(pg_catalog.>) 1,
    unpick.admitted(), caller, pg_catalog.current_setting('unpick.receipts', true), %s)::unpick.entry$$;
  images constant text := $$pg_catalog.concat(old), pg_catalog.concat(new), pg_catalog.concat('@', pg_catalog.pg_relation_filenode(tg_relid))$$;
  updated constant text := $$pg_catalog.current_setting('search_path'), said, $$;
  -- PostgreSQL numbers a transaction's commands, but a tuple that two of them have written shows neither's number.
  commanded constant text := $$null, pg_catalog.concat(pg_catalog.pg_trigger_depth(), ' ', case
    when pg_catalog.xideq(new.xmax, '0') then new.cmin when pg_catalog.int4gt(pg_catalog.age(old.xmin), 0) then old.cmax
    when unpick.has_committed(old.xmin) then old.cmax end), $$;
  body constant text := format($$
    declare
      caller pg_catalog.text := pg_catalog.current_setting('unpick.principal', true);
      said pg_catalog.text;
      nested pg_catalog.bool;
      change unpick.entry;
    begin
      if pg_catalog.texteq(pg_catalog.current_setting('session_replication_role'), 'replica') then
        if unpick.gets_entries() then
          return new;
        end if;
      end if;
      if not unpick.admits_name(caller) then
        perform unpick.refuse_name();
      end if;
      get diagnostics said = pg_context;
      nested := pg_catalog.strpos(said, E'\n') operator(pg_catalog.>) 0;
      if tg_op operator(pg_catalog.=) 'UPDATE' then
        said := pg_catalog.current_query();
        if nested or pg_catalog.octet_length(said) operator(pg_catalog.>) 4096
            or pg_catalog.texticlike(said collate pg_catalog."C", '%%execute%%') then
          said := unpick.statement();
        end if;
        if pg_catalog.pg_column_size(old) operator(pg_catalog.>) 4096 then
          declare images pg_catalog.text[] := unpick.abridge(tg_relid, old, new); begin change := %s; end;
        else
          change := %s;
        end if;
      elsif pg_catalog.pg_partition_root(tg_relid) is null then
        change := %s;
      else
        change := %s;
      end if;
      if pg_catalog.pg_column_size(change) operator(pg_catalog.>) 1900 then
        perform unpick.enter_large(change);
      else
        insert into unpick.small_entries values (pg_catalog.pg_current_xact_id(), change);
      end if;
      if tg_nargs operator(pg_catalog.=) 2 then
        if pg_catalog.texteq(pg_catalog.current_setting('unpick.turn', true), 'due') is not true
            and pg_catalog.textne(pg_catalog.current_setting('session_replication_role'), 'replica') then
          said := unpick.await_turn();
        end if;
      end if;
      return new;
    end$$,
    format(entry, updated || $$images[1], images[2], pg_catalog.concat(images[3], '@', pg_catalog.pg_relation_filenode(tg_relid))$$), format(entry, updated || images),
    format(entry, 'null, null, ' || images), format(entry, commanded || images));
begin
  execute format('create or replace function unpick.capture_plain() returns trigger language plpgsql security definer as %L', body);
  execute format($$create or replace function unpick.capture_dated() returns trigger language plpgsql security definer ${PINNED} as %L$$, body);
  execute format($$create or replace function unpick.capture() returns trigger language plpgsql security definer
    set search_path = pg_catalog, pg_temp ${PINNED} as %L$$, replace(body, $$pg_catalog.current_setting('search_path')$$, 'null'));
end $do$;
