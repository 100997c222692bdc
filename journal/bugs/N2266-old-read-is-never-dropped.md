# N2266: Repeating a read that 0.5.0's command line had made did not drop it

**Found** by an outside check of the clients' fixes, by a model. Writes stayed `stale-receipt`.

**Cause.** Its file's name does not show what was read.

**Fix.** Once a refusal has named it, the next read drops it. It expires as it did in 0.5.0.

**Test.** `ReadLogTest.aStaleReadOfTheLastReleaseCanBeDropped`.
