# A witness's lock timeout failed commits during upkeep

**Found by** an outside check of the fixes to attached databases, by a model.

**How it showed.** 48 commits failed while `VACUUM FULL` ran.

**Cause.** The fix of N4421 set the timeout for the whole function, and so also for its write to the inbox.

**Fix.** It is set only around the read. A witness also shows nothing in a transaction that has become read only.

**Test.** `WitnessTest.aWitnessWaitsForTheInboxAsLongAsItsWriterWould` and `aTransactionMayBecomeReadOnlyBeforeItsCommit`.
