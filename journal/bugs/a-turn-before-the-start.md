# A replica stopped as it opened, when its turn with the chores came too soon

**Found by** `lab faults` in our CI, with seed 116953500364914, before a release.

**How it showed.** Just after a node's restart, one replica logged a `NullPointerException` and stopped. Nothing was lost.

**Cause.** Since [N4501](N4501-endless-elections.md), replicas take turns to save their reigns. One that had some to save asked for its turn while it was being made, and the turn came on another thread.

**Fix.** It asks at the end of a step, and takes no step before it is whole.

**Test.** `ChoresTest.aReplicaAsksForNoTurnBeforeItsFirstStep`.
