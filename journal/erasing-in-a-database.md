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
A cascade's deletes come after their parent's, so a transaction in which something was found is read again until nothing is new. A pass forwards, over only the chunks that have the found rows, then drops the keys that other rows have taken since.
If an undo had brought a found row back, the search runs again without it, so that its children are not taken for hers.

Format 5 gives the insert of a changed key a hash of the former one. Taking the delete just before it would be wrong: inside a function that insert is held back to the transaction's end, where it can follow another customer's delete.
In older chunks the two are paired by their order, and only if the table has no other deletes in that commit.

Only foreign keys that cascade are followed. Under `SET NULL` the row is not hers, and under `NO ACTION` the database would have refused.

**A mistake on the way.** The first query for equal spellings named an outer column in its subquery, and so matched every row. The test caught it only because it demands that the other customer comes back.

## What it costs

An erasure by primary key now reads the whole journal if a recorded table cascades from it, as one by a column always did. That was not timed.

## What it leaves

- Erasure goes by a row's key. A former key that another row has taken since keeps her history, and a key that she took over loses its earlier holder's.
- An old table that still stands under another name loses her history only if the present table began as its copy. Its rows stay until it is named.
