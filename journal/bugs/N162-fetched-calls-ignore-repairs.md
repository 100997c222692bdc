# A resumed callee fetched calls that a repair had undone

**Found by** an outside check of the fixes, by a model.

**How it showed.** A revoked agent's five postings came back.

**Cause.** The first fix for [resumes](../going-back-in-time.md) read the calls from each action's first record.

**Fix.** They are read as repairs have left them. A withdrawn one is recorded as cancelled, so that a reinstatement finds it.

**Test.** `PartitionGoesBackTest.lostCallsAreFetchedAsRepairsHaveLeftThem`.
