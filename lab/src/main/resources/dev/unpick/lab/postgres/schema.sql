-- Rows keep free space and change no indexed column, so every update stays within its page.
create table parcels (
  key text primary key, tracking text, depot text, scans bigint not null default 0,
  principal text, request text) with (fillfactor = 50);
create table orders (
  key text primary key, customer text, address text, zone text, status text, note text,
  principal text, request text) with (fillfactor = 50);
create table lines (
  key text, number int, product text, price numeric, quantity int,
  principal text, request text, primary key (key, number)) with (fillfactor = 50);
create table products (
  key text primary key, name text, price numeric, available bigint not null default 0,
  principal text, request text) with (fillfactor = 20);
create table accounts (
  key text primary key, email text, credit_limit bigint, unbilled bigint not null default 0,
  principal text, request text) with (fillfactor = 50);

-- The audit row doubles as the record of the idempotency key, which saves a table. It has no index
-- by row or by principal, so unlike Unpick's history it could not serve a repair without a scan.
create table audit (
  at timestamptz, principal text, request text, relation name, before text, after text,
  primary key (principal, request));

create function audit() returns trigger language plpgsql as $$
begin
  insert into audit values (now(), new.principal, new.request, tg_table_name, old::text, new::text);
  return null;
end $$;

create trigger audit after update on parcels for each row execute function audit();
create trigger audit after update on orders for each row execute function audit();
create trigger audit after update on lines for each row execute function audit();
create trigger audit after update on products for each row execute function audit();
create trigger audit after update on accounts for each row execute function audit();

-- Performs requests in order, and lists the positions of those that it rejects. A request whose key
-- has been used changes nothing and succeeds. The caller acknowledges them all when it returns.
create procedure perform_requests(
  commits text, kinds int[], principals text[], requests text[],
  keys text[], words text[], numbers int[], amounts int[], inout rejected int[] default '{}')
language plpgsql as $$
declare
  who text;
  id text;
begin
  for i in 1 .. cardinality(kinds) loop
    who := principals[i];
    id := requests[i];
    case kinds[i]
      when 0 then
        update parcels set depot = words[i], scans = scans + 1, principal = who, request = id
        where key = keys[i] and tracking is not null
          and not exists (select from audit where principal = who and request = id);
      when 1 then
        update lines set quantity = amounts[i], principal = who, request = id
        where key = keys[i] and number = numbers[i]
          and exists (select from orders where key = keys[i] and status = 'open')
          and not exists (select from audit where principal = who and request = id);
      when 2 then
        update orders set note = words[i], principal = who, request = id
        where key = keys[i]
          and not exists (select from audit where principal = who and request = id);
      when 3 then
        update products set available = available + amounts[i], principal = who, request = id
        where key = keys[i]
          and not exists (select from audit where principal = who and request = id);
      when 4 then
        update accounts set unbilled = unbilled + amounts[i], principal = who, request = id
        where key = keys[i]
          and not exists (select from audit where principal = who and request = id);
    end case;
    if not found then
      if not exists (select from audit where principal = who and request = id) then
        rejected := rejected || i;
      end if;
    end if;
    if commits = 'SYNCED' then
      commit;
    elsif commits = 'PIPELINED' then
      set local synchronous_commit = off;
      commit;
    end if;
  end loop;
  if commits = 'PIPELINED' then
    -- A commit that has logged something waits for the quorum, and so for all before it in the log.
    perform pg_logical_emit_message(true, 'barrier', '');
  end if;
end $$;
