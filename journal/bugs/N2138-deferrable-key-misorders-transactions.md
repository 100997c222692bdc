# N2138: A deferrable key put two transactions in the wrong order

- **Found by** an outside check of attached databases, by a model. An insert had waited for another transaction's delete of its key, and its undo was refused. Release 0.5.0 does that too.
- **Cause.** Transactions go by their last turn. Under such a key the wait comes after the row is captured.
- **Fix.** Such tables have a second trigger, which takes a turn after the key's check.
- **Test.** `OrderOfChangesTest.thoughAnInsertWaitsForItsDeferrableKey`, which failed before the fix.
- **Later,** also for a check that is deferred to the commit (`OrderOfChangesTest.orWaitsAtItsCommit`). Only a deferred trigger runs after that, and while one is pending PostgreSQL refuses to alter its table. So it is on an empty table of Unpick's, into which each such write inserts.
- **Also fixed.** `attach remove` ran out of locks with 1,200 such tables and a small lock table. Dropping the new trigger table by table did not mend that, since the last transaction still locked each table to turn its key's check back. That is now part of each table's own step. The second case of `SessionsAndLocksTest.aRemovalTakesMoreTablesThanOneTransactionCanLock` failed before.
- **Cost.** One more entry for each insert or update of such a table.
