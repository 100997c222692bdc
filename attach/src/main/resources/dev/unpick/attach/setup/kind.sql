case when base = any ('{int2,int4,int8,numeric}'::regtype[]) then 'number'
  when base = any ('{text,varchar}'::regtype[]) then 'text' else format_type(base, nullif(modifier, -1)) end
