# K439: Writes waited for over 10 s at an upgrade's switch

- **Found by** `lab/upgrade/run --switch`, which had never passed.
- **Cause.** Cold starts on crowded cores. An upgrade's check also gave its start cache up there, and a start read its logs a record at a time. [The journal](../waiting-at-the-switch.md) has the profile, and a run that still failed.
- **Fix.** The check finishes its rehearsal, and logs are read through a buffer.
- **Tests.** `SegmentLogTest.openingReadsManyRecordsWithEachSystemCall`, seen to fail, and `LocalClusterTest.aRehearsalThatHasFailedIsNotRepeatedForAStart_butIsForAnUpgrade`.
