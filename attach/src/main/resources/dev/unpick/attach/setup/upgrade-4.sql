-- Brings the tables of format 4 to format 5.
drop function if exists unpick.add_rules(text, text, jsonb, jsonb, text);

-- Format 4 did not say which handlers need a whole number, so each that gets one counts as such.
do $$
begin
  if to_regclass('unpick.rules') is not null then
    update unpick.rules r set needs = needs || coalesce((
      select jsonb_object_agg(member ->> 'column', 'whole number')
      from jsonb_path_query(r.body, '$.send.members[*] ? (@.type == "NUMBER")') member
      where jsonb_path_exists((select l.body from unpick.layouts l where l.body ->> 'name' = r.name order by id desc limit 1),
        '$.columns[*] ? (@.name == $column && @.scale == 0)', member)), '{}');
  end if;
end $$;

-- Format 4 did not keep its reader. It was the owner, unless that has lost history or has none of the journal.
${READING}
insert into unpick.reading (claim, recorded) select owner, exists (table unpick.journal)::int from unpick.installation;

update unpick.installation set format = 5;
