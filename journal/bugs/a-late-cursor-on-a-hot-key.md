# A hot key's next job ran ahead of a cursor

Seed 190548549716 left an action awaiting a needless decision. The same root could publish a wrong value with no question at all.

A changed cell keeps its drafted value until its cursor meets the next action that sets it. That action gets a step which says "the same as history", and starts no cursor: nothing after it can have seen the change, since a key's visits are made in order.

A job sees only what was committed when it began. A cursor that runs out there is taken on by the partition's thread, over the live actions since. That was one of the job's findings. But a hot key's next job starts *before* the findings are merged. So it could be given a live action that was queued for another wrong cell, with the cursor's stop before it still missing. That action read the drafted value, which a live write had already replaced, and nothing visited it again.

The seed's trace of visits showed it: position 4372866 came before 3726844, with no cursor. The directed test first passed twice. If the reader touches the same row as any other cursor of that job, that cursor visits it again and hides the fault.

| Option | |
|---|---|
| Start a cursor at every step that ends a difference | It visits every reader after each set, in all repairs |
| Hand no key back whose cursors ran out | Nearly every job of a hot key has one |
| Queue those cursors with the visits that the job left | Chosen. They belong to the key's queue, and are no finding |

Test: `HotKeyHandBackTest`, which gave 13 for 11.
