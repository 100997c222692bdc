# After an upgrade, an erasure took the next row's former key

**Found by** an outside check of the fixes to attached databases, by a model.

**How it showed.** 0.7.0 had recorded a change of 2,000 keys. Erasing one and revoking the agent lost its neighbour.

**Cause.** The first fix of N4705 paired deletes with inserts by their order in a part. A part can begin with one change's insert and end with another's delete.

**Fix.** In a transaction of several parts the halves must be neighbours, also across the parts' bounds. See [erasing in a database](../erasing-in-a-database.md).

**Test.** `ErasureReachTest.aChangeOfKeyThatRelease070RecordedIsPairedAsThisOnePairsIt`.
