# A slow clock put its successor's positions minutes ahead

**Found by** an outside check of the fixes, by a model.

**How it showed.** With one node five minutes slow, each pair of handovers added 150 s to a partition's positions. One start ten years behind put them five years ahead.

**Cause.** The first fix of [N168](N168-positions-used-again.md) skipped half of the time since the ceiling was set, and the slow clock had dated that.

**Fix.** A leader skips a second at most, and stores no time.

**Test.** `PartitionGoesBackTest.aLeaderWhoseClockIsBehindDoesNotPutItsSuccessorsPositionsAhead`.
