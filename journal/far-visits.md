# The far end of a repair's queue lies in the store

## The problem

A repair's queue was held in the heap, and was kept small by working it off before sweeps or messages could add more. But a visit itself queues the next reader of each row that it changes.
If a million lines are written first and read later, working the queue off in order is what fills it ([N5103](bugs/N5103-rows-that-are-read-later-kill-nodes.md)).

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Count the cursors, and stop when the queue is full | Nothing else would empty it |
| Store only the cursors, and keep each visit in the heap | With one line to an action there are as many visits as cursors. Their keys stay in the heap too |
| Store a far end for each key | Does nothing for a million keys with one visit each |
| Treat stored visits as late messages, and draft past them | A change lasts in a draft until its cursor has met the next set. An action beyond that would see the wrong value, and not be visited again |
| **One far end for the queue, by position, which no job passes** | Chosen |

## The rules

- Past twice the weight at which the queue is full, the last visits that no job has go to a `FarEnd`, all of a position together. The lowest position always stays.
- From then on a visit at or beyond the first stored position goes straight there. So each visit is in one place, and a later offer still replaces an earlier one.
- They come back a page at a time, when the queue has shrunk to a quarter of that. The visit that passes a bound stays, so a large one is not stored and loaded in turn.
- A key does not know of its stored visits, so it can leave the heap too. In return no key begins to switch while there are any. Drafts are not final then anyway, except in an outage, which waits for them.

A visit's weight now counts its cursors, so an ordinary queue is full somewhat sooner.
A queue that is paced, as behind a scout, could grow to 48 MB in each partition. It now has the same bound in the heap as any other.

## Sweeps

Each notice and each amendment waits as a sweep, of about 400 bytes, until a job has found its actions. Messages go first, so sweeps pile up: a partition that had looked up 500,000 changed rows held 89,536. No node died of that in these runs, but nothing bounded it.
Their far end now lies in the store too, under the same bound. Giving sweeps the first turn, or holding messages back, would have changed the order of work in every large repair. This changes none.

## Measured

On crowded cores, nodes of 256 MB repaired 700,000 lines with keys of 240 characters in 186 s. They had died at that size. Three samples of the leader's heap showed 57 to 76 MB, and the two that were listed had 25,580 and 8,516 cursors.
A stored visit costs a put and a delete. A repair that stays within its memory pays one read of the empty table in each partition.
