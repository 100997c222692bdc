# Erasing in a database

## The problem

An outside check, by a model, found that an erasure in an attached database deleted another customer (N4701), dropped a waiting bill (N4702), and missed rows that only the journal had (N4705 to N4708).

## Keys

A key is cast to the type below all of its column's domains, with no length or precision. Some types still change a text: `real` rounds, `date` drops a time, and an array of a domain cuts.
So the rule is the other way round. A key must come back as it was given, unless its type is known to lose nothing or a wider type shows that it has not. A refusal was chosen over "no row", since the operator may have meant somebody.

## Rows that wait to be sent

| Option | Why, or why not |
|---|---|
| Report all that waits, and then erase | A bill can commit in between. Trying again never ends under steady load |
| Report while the erasure holds the journal | A report can wait for a repair, which waits for an undo, which waits for the journal |
| Delete, report, and strip the journal last | An undo can bring a row back meanwhile |
| **Strip at once, and keep a copy of the unreported chunks for the feeder alone** | Chosen, and the only one built. The copy goes when Unpick has them |

## Rows that only the journal has

A row's former keys and its deleted children lie before its own delete. So one pass backwards finds chains of any length, where passes forwards would need one for each level.
A cascade's deletes come after their parent's, so each transaction is searched for parents before it is followed.

It took three designs, since a key can pass from one row to another:

| Design | What became of it |
|---|---|
| Find keys, and strip all that the journal has under each | An outside check, by a model, lost a neighbour's row with it: half of his change of key was stripped, so its undo deleted him (N5301, N5302). 0.7.0 had that fault too |
| Find each row's stay under a key, and follow undos backwards as well | Right in 60 random stories with an erasure before the undo, and wrong in 11 of 30 with one between an undo and a reinstatement. An undo has only its net result, so one update can put her in another's place |
| **Follow only the work that stands backwards, and then undone work forwards from there** | Chosen. Right in 30 stories of each kind. An undo's update that changes hands loses just her image, and becomes an insert or a delete |

`RandomErasuresTest` tells those stories, and compares with a second database that has no erasure. The pass forwards is made only if the journal has an undo.

Format 5 gives the insert of a changed key a hash of the former one. Taking the delete just before it would be wrong: inside a function that insert is held back to the transaction's end, where it can follow another customer's delete.
In older chunks the two are paired by their order if a whole transaction has no other deletes in that table. In a part that order can be off by one (N5303), so there they must be neighbours, with equal values or a delete after them.

Only foreign keys that cascade are followed. Under `SET NULL` the row is not hers, and under `NO ACTION` the database would have refused.

**A mistake on the way.** The first query for equal spellings named an outer column in its subquery, and so matched every row. The test caught it only because it demands that the other customer comes back.

## Rows that were taken from her

An undo of `orders.customer: 7 -> null` points at a customer who is gone, so the whole transaction's undo was refused (N6510).

| Option | Why, or why not |
|---|---|
| Delete the row, as if the update had not happened | The update may be right, and the row another's by now |
| Rewrite the journal's images | Unpick's own replay would still give the cell her key, and the two would differ for good |
| Erase the row's history too | Its cells would go, and no repair would reach what is derived from them, as in N6502 |
| **Assign the column its present value** | Chosen, and the only one built. Both folds already leave a cell that was set later, and a person is asked |

At first it was done only if the row still had the value that took it from her. Two moves by one agent then gave it back (N6701). Now the undo of any earlier move of such a row is asked about too. A row that has been deleted since cannot be written, and is still open.

## Keys that another row has taken

Unpick has one set of cells for a key. Deleting them made the next holder's row unknown, so a copy from it counted as constant (N6502).

| Option | Why, or why not |
|---|---|
| Do not name such a key | Her history under it would still be shown |
| A cell that says which insert made the row | It is exact, but what 0.7.0 recorded would no longer replay to its own record |
| Always keep the cells | Undoing both her delete and his insert puts her values back into them, for ever |
| **Keep them, and delete them if a row is there while no later insert stands** | Chosen. The partition checks that when it hands out a step. Following only one insert deleted later guests' rows (N6704) |

## Rows that an undo has left in doubt

An undo that meets later work can put Bob's orders back under a key that is Ann's by now, or leave one row under two keys. Both come with a decision, but an erasure does not wait for it.

| Option | Why, or why not |
|---|---|
| Let the cascade delete Bob's orders, and keep them in the journal | The erasure's own delete stands, so no answer would bring them back |
| Delete the second copy too | An agent gives Bob's row Ann's address, Ann corrects that address, and the undo restores Bob. He would be deleted |
| Wait while any decision is open | One forgotten decision would hold up every erasure, and `keep` leaves the rows as they are |
| **Find those rows in the journal, and roll back if the delete takes one** | Chosen, and the only one built. It errs towards refusing: her own order that was saved by a delete and an insert counts as another's |

## Orders that are repeated

Three finds had one root: only the database knew that an order had been carried out, and for which rows (N6507 to N6509).
Copying the names to the coordinator would let a restore repeat them with no adapter. It was not built: they are unbounded, and an adapter can still die between its delete and its report.
So the database keeps each order's stamp for ever, and its names until the coordinator has retired the order. Any other installation deletes only if no earlier one can have been given the order.
The price is that a restored partition shows no history until its adapter has run, which in a drill is never.

## What it costs

An erasure by primary key now reads the whole journal if a recorded table refers to it, as one by a column always did. With 100,000 transactions in the journal, `unpick erase` took 3.5 s with a cascade and 2.6 s without, in one run on a busy machine.

## What it leaves

- Unpick's own history is erased by key. So what another row did under one of her keys is no longer shown, though it is still repaired. If an undo had brought that row there, or a column of hers was dropped before it came, its cells go too.
- A row that an undone transaction inserted under her key counts as hers, wherever that work then moved it.
- An old table that still stands under another name loses her history only if the present table began as its copy. Its rows stay until it is named.
