# A request that its handler rejects waits as long as the repair

**Open.** Only a quicker replay would mend it.

**Found.** A known issue, from the benchmarks: 11 to 21 s in `arena`, against a target of 250 ms.

**Cause.** A request that fails on the stored value, and would succeed on the draft, is held until its key switches. In the test a booking
waits 22 s of simulated time for the history of a field that it never reads, while one that the handler accepts goes through.

**Why it must wait.** A rejection is final, so it needs the right value. Two histories that agree as far as the replay has come can end on either side of
the handler's limit. The booking is no exception: an action still to be replayed may, on the right quota, set the seats too. These ways out were worked through, and not built.

| Way | What goes wrong |
|---|---|
| Reject it after a time | [A wrong answer, for good](../one-fence.md#rejections) |
| Accept it on the draft | Its record has reads that history never had. If the draft is dropped, nothing visits it, and a sale from an empty stock stands with its effects sent |
| Switch only the cells that it needs | The draft of a key is one fold, and no cell of it is final before the frontier has passed the key's last action |

The [trickle](K42-hot-row-waits.md) makes such a repair up to a seventh longer, and this wait with it.

**Test.** `WhatRepairsLeaveTest.aRequestThatItsHandlerRejectsDoesNotWaitForTheRepair`, which is expected to fail. Our first try, a request that is
wrong on both values and reads the end of the long history, did not wait.
