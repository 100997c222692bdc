# A candidate that got neither yes nor no kept its group without a leader

**Found by** our CI, on an overloaded machine, before a release. In `ChosenHistoryTest` a group had no leader for 60 s after `replica choose`.

**Cause.** The fix of [N4501](N4501-endless-elections.md) let a candidate ask again in its term until a voter said no, and turn down others' pre-votes meanwhile.
A request that never reached the vote counted as silence: a lost one, or one turned away for its lineage or its mark. With the third replica out, the two then waited for each other for good.

This was found by reading, and shown in the simulator. That it is what stopped `ChosenHistoryTest` is not proven: that run logged nothing of its elections. It passed 25 more runs without the fix.

**Fix.** A ballot is spent after seven askings, whatever the answers were. That is twice what the slowest usable disk needs.

**Test.** `SlowElectionsTest.aCandidateThatGetsNeitherYesNorNoMakesWayForAnother`. All its 12 seeds hung without the fix.
