# N6103: Elections behind a backlog never ended

**Found** by [a run with 1,000 replicas on a machine](../limits-on-many-machines.md). With no fault, three nodes changed leaders thousands of times in a repair, and groups had none for up to 27 s.

**Cause.** One machine fell behind, and four things kept all three there.

| What | How we knew |
|---|---|
| A node that is behind applies in bursts, so its stores' loans of memory came and went. Each change has RocksDB write and parse a file of options | Those threads took up to 4.6 of 8 cores, and the node then stood still for two seconds |
| With TLS the links read 64 KiB of a connection in each turn of their loop, and the timers of 1,000 groups made the turns long | A node heard of a term 7 s after its fellow |
| Heartbeats and votes waited behind entries, and a vote counts for only 2 s | Followers gave a sound leader up every few seconds |
| Each replica without a leader asked for pre-votes four times a second, answered or not | By reading |

**Fix.** At most four loans grow in a round. A connection is read until it is empty, up to 1 MiB a turn. A node with several replicas sends all but entries on a connection of their own. A peer is asked for one pre-vote at a time.

**Not built:** counting a leader's silence in its own ticks, as marks on the link would allow. The separate connection made it needless here.

**Cost.** One more connection for each pair of nodes, each way. Loans take some seconds longer to reach many busy replicas.

**Tests,** each seen to fail without its fix: `MemoryPoolTest.aNodeThatWorksInBursts…`, `LinksTest.aLoopWithLongTurns…`, `ReplicatedLogTest.aLeaderOfANodeWithSeveral…` and `SlowElectionsTest.aPeerThatIsBehind…`.
