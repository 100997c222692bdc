# Telling only a cell's readers

## Problem

A notice went to every partition that had ever read its table. The night at half its size, under 3,000 writes a second, sent 206,000 messages
with 96 partitions, and `look-ups` sent 7.5 for each action.

We expected a list of readers for each row to cure both. Counting the messages by table showed that it cures only `look-ups`. Every partition of
`orders` looks up the popular products, for their price, and the repair changes their stock. In `app exchange` every broker reads each listing's lot, and
hears of each trade's price. So a reader is registered for **some fields of one row**.

## The design

The source stores, by row, each reader and its mask (`partition.Readers`). The reader cannot know which fields a handler will read before the row has come.
So it asks for those that its look-ups of that table have ever read, and fetches again if a run reads another. That costs one more round trip, once in
the life of a pair of partitions for each new field.

| Option | Why not |
|---|---|
| Ask for all fields until the first run has shown which | The first rows fetched are the hot ones, and they would stay registered in full |
| Withhold unregistered fields, as large ones are | A round trip for each field, and not one for all |
| Readers send a filter of their rows when a repair starts | It grows with unrelated history, and an absent reader sends none |
| Key the entries by week, so that they expire by range | A notice that spans two weeks can be corrected in the one for which its reader is not registered |

None of these was built. An entry has the week of its last use, and the slow sweep drops it. A notice counts as a use, because a replay may take a value from it without asking.

The entries are keyed by row, so a split can move them with their keys. The parts of a reader that has split must then all be told. A source also knows, by itself,
which rows an absent partition has looked up.

**Receipts still register their whole table.** A client cites one without its source's knowledge. Registering each row first would add a round trip to such writes,
and make them fail while the source is down. Registering afterwards needs a queue that holds the frontier back. Tidewell's receipts are all cited where they were
read, so they cost one message to oneself. An application that cites across partitions, and a pair that 0.3.0 registered, are told as before.

## Results

One run each, on virtual machines of 8 cores. The counts vary by a few percent.

| Messages | Before | After |
|---|---|---|
| `night --history 0 --scale 0.5 --rate 3000`, 10 partitions | not run | 87,900 |
| The same with 96 | 206,100 | 83,600 |
| `look-ups`, for each action | 7.5 | 1.9 |

A look-up now costs its source one more read of the store, and a write if the row is new to that reader. We did not measure that apart.

## The age of a read

A notice swept its row's look-ups for 3 s past its interval, and its citations for ever, since any of them could have been read inside it. A posting's mask now has
three bands of age (`history.ReadAges`), and the sweep drops each band once it is further past than that. What 0.3.0 posted is in the band for any age.

We took this for the cause of the seeds that failed `WorkIsLinear`. It was the cause of one in three. [The others](what-bounds-a-repair.md#work-that-is-not-linear) had nothing to do with it.

## Answers

An answer held for one read point. In `app insurer`, 127,000 replays each stopped, asked for a plan that had never changed, and ran again. An answer now holds until its
cells are next written, and notices correct it like any other value. That left 8,000 questions. An answer that overlooks a set of its own job
survived 4,000 seeds, so only a directed test holds that rule.
