# `why` missed a deleted row, and a repair can skip a serial number

- **Found by:** A known issue, which an outside check by a model saw once.
- **How it showed:** A bot deletes a guest, and a handler counts the guests. `why` on the count did not name the bot.
- **Cause:** A scan led only to the rows that it found.
- **Fix:** It also leads to the deleted keys in its range, which are kept for replays anyway. The simulator's check of `why` shared the gap, and now takes every key in the range that was ever written.
- **Test:** `WhatRepairsLeaveTest.whyLeadsFromAScanToWhoDeletedARow`.

It also ended at a ledger's posting or reversal, whose record held only a hash of its sender. A posting now records that action (`PostingsTest.whyLeadsFromItAndFromItsReversalToItsSender`), in about 11 more bytes.

## The gap in serial numbers

A draft that has one input right and another still wrong can take a number, which is not handed back when a later draft needs none. That stays. Serial numbers are promised to be unique and
to survive a replay, and no repair can keep them dense: an undone invoice's number has been seen, and is never issued again.

| Option | Why not |
|---|---|
| Hand the number to the next live action | It would issue 2 after 7, and rows that are keyed by serial would sort wrongly |
| Hand it back only if it is the last one issued | Any live action in between leaves the gap all the same |
| Issue a number only once the frontier has reached its action | One round of all partitions for each such action |

**A fix that was built, and not kept.** Drafts got only previews, also while applying. Partitions reported a second low mark that left those out, and numbers were issued in bulk below the frontier of those marks.
That passed the test below, and 400 seeds. Then we tried 200 new orders that each take a number, and call a shipment under it, which takes one too. With live orders beside the repair, the previews differed from the issued numbers,
so each shipment was withdrawn and made again under another key:

| | Shipment numbers skipped | Handler runs |
|---|---|---|
| As it is | 0 | 400 |
| With the fix | 200 | 1,009 |
| As it is, planned first | 200 | 1,040 |

So it made a commoner gap than it closed. Only one round for each action is exact. The last line is the same root, and was not known.

Short of that, a repair that is applied once its plan is complete takes no number for a passing draft.
`WhatRepairsLeaveTest.aRepairThatIsPlannedFirstLeavesNoGapInSerialNumbers` holds that. `norDoesOneThatIsAppliedAtOnce` is expected to fail.
