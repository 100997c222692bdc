# K141: Many of the largest actions at once stop default nodes

**Found** by a model that read the journal, and shown again by `LimitsTest` with `-DlargeActions=48`. That sends 48 requests of 21 MB to 16 partitions. On four cores of an overloaded machine, two nodes of three stopped with a full heap.

**Causes,** from logs of collections and heap dumps of a run that stopped a node with 290 of 512 MB in use:

| Cause | Fix |
|---|---|
| The heap watch waited for news that every full collection had left room, and counted those that came meanwhile too. So it never caught up | It waits only for those that it had seen |
| A leader copied an entry twice for each follower | It is sent from its own array |
| Each of the longest texts took a whole region of 1 MB, and split the free room | Regions of 2 MB |

Three more were found by reading:

| Cause | Fix |
|---|---|
| After a restart, entries' sizes were unknown. So every group loaded one before it asked for room | The log's outline has them |
| A follower took one large append from each leader, however many | They share a sixteenth of the heap, and the rest are skipped and sent again |
| A leader loaded one for each peer that was behind | Four peers at a time |

**Wrong guess.** [Larger regions](../byte-bounds.md) had seemed useless, probably since the watch was what stopped those nodes.

**Runs** of that command, on four overloaded cores. Dumps after full collections pause the nodes, which makes it harder.

| Build | Runs that stopped a node | Full collections, with no dumps | Most heap after one, MB |
|---|---|---|---|
| Before | 1 of 2, the one with dumps | 185 | 316 or more |
| With the first two fixes | 0 of 3, one with dumps | 111 and 124 | 292 to 329 |
| With the regions too | 0 of 2 | 25 and 35 | 231 and 238 |

That is few runs, for a failure that came only now and then.

**Tests.** `ReplicatedLogTest.theSizesOfEntriesAreKnownAfterARestart` failed before. `WireTest`, `LinksTest.aNodeHoldsOnlySoManyBytesOfLargeAppends_howeverManyLeadersSendThem`, `LargeAppendsTest.onlyAFewPeersHaveATurnAtOnce` and `RoomyCollectionsTest` count bytes, turns and collections. The first three fail with the copy put back, and the bounds taken out. The last was not seen to fail.

**Cost.** A node whose heap was really full may take 5 s to stop, where it took 1.5. A skipped append crosses the network twice. What the regions do to speed was not measured.
