# A restore into a new database brought revoked rows back under a running mirror

**Found by** an outside check of the fixes, by a model.

**Cause and fix.** The mirror made its tables first, and the restore loaded old rows into them. It now waits for the restore. See [the fix that it followed](N132-mirror-after-failover.md).

**Test.** `MirrorRestoreTest.aRunningMirrorLeavesAnEmptiedDatabaseToItsRestore`.
