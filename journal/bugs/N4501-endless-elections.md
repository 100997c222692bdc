# N4501: One lost node starts elections that never end

- **Found by** an outside check of limits, by a model, with 600 partitions on disks of 125 syncs a second.
- **Cause.** Each vote was a sync of its own, and a candidate whose round ran out began another term, with more syncs.
- **Fix.** Votes share the node's sync, and a candidate asks again in its term. See [the account](../elections-on-slow-disks.md).
- **Test.** `SlowElectionsTest`, `ChoresTest`, and `SharedLogTest.votesThatSharedASyncOutliveTwoCrashes` with the two after it.
