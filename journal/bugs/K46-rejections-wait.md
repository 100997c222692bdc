# A request that its handler rejects waits as long as the repair

**Found.** A known issue, from the benchmarks: 11 to 21 s in `arena`, against a target of 250 ms.

**Cause.** A request that fails on the stored value, and would succeed on the draft, was held until its key switched. In the test a booking
waited 22 s of simulated time for the history of a field that it never reads. A counter's key also waited until the frontier had reached the order.

| Way | |
|---|---|
| Reject it after a time | [A wrong answer, for good](../one-fence.md#rejections) |
| Accept it on the draft (argued) | Its record has reads that history never had, and a draft can be wrong for a while: a sale from an empty stock |
| Publish an undo before the frontier has passed it (argued) | The undo is final, but its cell is not. If the agent paid in and out, undoing only the second shows money that never existed |
| Switch only the cells whose last change the frontier has passed (**chosen**) | We had ruled it out, since a later action may yet change such a cell. But that is as true of a whole key, which then switches again |

**Fix.** `AwaitedKeys` drafts the key's queue, and then has it switch in parts, as in an outage but under the usual frontier. It takes at most every other job, and a key rests between tries.
With every key treated as awaited, 300 simulated seeds switched 4,064 parts. Their one failure was a bug in overtaking.

**Cost, and what is left.** `arena` in virtual time, one run each, side by side:

| | Held, then rejected: median | Over 1 s | Longest | Held, then accepted: over 1 s | Executions an action | Repair |
|---|---|---|---|---|---|---|
| Without | 4.0 s | 29 | 15 s | 5 | 1.5 | 20.5 s |
| With | 68 ms | 11 | 20 s | 4 | 2.1 | 24.1 s |

Other runs had 1.8 and 2.1 executions without it, and 2.5 with it, so drafting ahead probably costs some repeats. A cell that changes until the end of history still waits for the whole repair, and
so does a request that was rejected on another partition's cell.

**Tests.** `WhatRepairsLeaveTest.aRequestThatItsHandlerRejectsDoesNotWaitForTheRepair`, and `unlessWhatItReadsHangsOnTheEndOfTheRepair`.

**It is open again.** The early switch let a request spend money that never was ([N1111](N1111-money-that-never-was.md)): a replay elsewhere can still make a call that changes the cell. So nothing switches before the frontier has passed the approval. Only declarations could prove a cell final sooner, by a survey of all partitions like that of an outage. That was not built.

**Why it stays (K146).** In the expected failure's story no handler declares anything. So until the last `list` is replayed, one may turn out to call `allot`, which sets the seats to 0. The record is the same in both cases, and they need opposite answers.
That leaves fields which no handler declares. Switching those early would end the time in which [a stop drops the repair](K222-stop-publishes-the-rest.md), and needs a [seal](N2032-live-work-and-a-third-value.md) that cannot come to rest while history is being replayed. It was not tried again.

**No proof helps a ring.** In the script of K42, two services work one row out from each other's by look-ups, and the rejected request reads that row. Its right value hangs on the ring's last hop, whatever is declared.
So the request waits as long as the replay takes. That costs a commit a hop, as writing the ring did: 40 s of history take about 40 s. Only a quicker replay can meet the 5 s.

A [scout](../deep-chains.md) does that for chains of calls. It now follows look-ups too.

| Part | Design |
|---|---|
| The sign | A ring repeats no visit and amends no call, so today no scout is sent. Count the moves of the frontier with only a few visits that notices caused |
| Finding readers | A row's page names the partitions that read it. The scout asks each for the next actions that look the row up, and keeps the row's recent values by position |
| A prediction | The values that one action's recorded look-ups will get. Only that action's draft sees them, so a stale notice spoils nothing. Counters are left out, since their notices carry no value |
| Proof | It holds the low mark until the notices say the same. The notice's sweep finds the action, and is the moment to compare. A new leader visits each open one again |
| Pace | That second visit must not count as a repeat, or the window narrows |

One side of a ring is enough, since its drafts send real notices to the other. 
| K42's script, on a busy machine | Hops | Repair | The rejected request waited |
|---|---|---|---|
| 8c4059c4a | 5,565 | 69 s | 61 s |
| With the patch | 3,558 | 1 s | 0.3 s |

The load differed between those two runs. One more with the patch was right too, and its times were not kept. 100 fresh seeds passed, and nobody counted how many of them sent such a scout.

**It came after 0.7.0,** once a second model had read it. K42's script passes with it. In the test kit a ring of 2,000 hops took 3,719 commits of one partition before, and takes fewer than 500 (`RingOfLookUpsTest`).
That test also feeds a partition wrong predictions, with and without a failover, and catches two planted faults. The benchmarks were not run with it. Three tests had used a ring to make a repair slow, and now do so in other ways.

The patch gave its table the tag `7`, under which c61fad5d and eb0069d9 had stored a flag in an epoch's space. A partition with such an epoch open could not start (`StoredOrdersTest`, `StoredPhasesTest`). It has a tag now that no release has used.

The request still waits for the switch. Only the ring's repair is quicker.
