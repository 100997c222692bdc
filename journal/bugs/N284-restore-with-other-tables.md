# A restore of a database with other tables too brought removed rows back

**Found by** an outside check of the clients and connectors, by a model.

**Cause.** A running mirror took its schema for proof that the restore had made its tables. `pg_restore` makes all schemas first.

**Fix.** It waits for its own table of state. Tables that it makes also [refuse an older dump's rows](N106-restore-under-a-running-mirror.md).

**Test.** `MirrorRestoreTest.aRunningMirrorLeavesAnEmptiedDatabaseToItsRestore`.

**Cost.** A running mirror whose `unpick_mirror` schema is dropped now waits, and says to restart it.
