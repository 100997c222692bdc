# A release outlasted a later repair

**Found** by an outside check of orders and outside effects, by a model. A doubtful charge left at once.

**Cause.** Any open listing of a released repair sufficed.

**Fix.** A release covers the epochs that were done by then.

**Test.** `CorrectOnceTest.aReleaseDoesNotCoverALaterRepairsChange`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
