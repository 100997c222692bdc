# A service that was added after a spell of wrong clocks kept no history

**Found by** an outside check of a cluster that ages, by a model.

**How it showed.** A retry ran twice, its action was not on record, and a revocation undid nothing.

**Cause.** The horizon was ahead of real time. A new partition's clock began at real time, so each action was recorded among those that had expired.
Only a repair brought clocks level.

**Fix.** Each directive has the furthest clock of all partitions. One that has no action yet, or whose time is below the horizon, goes on from there.
The horizon alone would not do: the actions would have expired at its next step. Nor would the horizon plus the period of retention, which can be raised.

**Test.** `ClocksSetBackTest.aServiceThatIsAddedAfterwardsKeepsItsHistory`.

**Cost.** Eight bytes in each directive.
