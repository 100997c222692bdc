# A scan that fails either way waits for the whole repair

**Found** by a run of a quarter of the peak season, after the fix of [N4010](N4010-rejected-on-half-a-draft.md). A `scan` was refused for 16.5 s and then rejected. 0.7.0's longest refusal there was 5.4 s.

**Cause.** `scan` asks for a parcel's label. The wrong prices had held the order back, so there is no parcel. The draft inserts one, with no label until the carrier answers. The request fails with the row and without it, but waited for two reasons:

- Whether a row exists was treated like any other wrong cell, though it has only two answers.
- A drafted insert or delete marks every field of the row as wrong, even one that is empty in both.

| Option | |
|---|---|
| Trust the draft again | That is N4010 |
| Prove from declarations that the label is final (argued) | No help. `book` declares the whole table, and `orders` may call it until the seal |
| Have the replay mark only fields whose values differ (argued) | A step that says "the same" would have to be drafted again whenever history beneath it switches. That changes every repair, for a rare request |
| **Try both answers about the row, and take a field for right if the draft ends with its live value** | Chosen. No value that only a draft has is ever used |

**Fix.** `Retrial` does that. It looks at a draft only if its key has no visit queued, and the draft has at most 64 KiB. Otherwise the request waits, as before.

**What is left.** Such a field is now treated like any that the repair has not found wrong, so N4010's remainder covers it: a slow caller may yet change it.
A request that reads a field whose value does differ still waits for the switch, and so does any that reads a wrong cell under a seal. The expected failures in `RetrialTest` and `WhatRepairsLeaveTest` stay. Their handlers declare nothing, so only a frontier or a round could prove their values final.

**Tests.** `RetrialTest.aRequestThatFailsWhetherOrNotAWrongRowExistsIsRejectedAtOnce`, which failed without the fix, and the two after it for requests that must still wait.

**Measured.** At the whole peak season a rejected scan waited 25.8 s before the fix (4df626eaf), and 2.0 s after it (74d1cc557). Each is one run, and other changes lie between them.
