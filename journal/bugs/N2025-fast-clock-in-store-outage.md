# N2025: a clock that went ahead while the store was away shifted --at

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** Rows from 10 s before the time were gone.
- **Cause:** Clocks were noted only in rounds that reached the store.
- **Fix:** `ClockLog` looks in every round, and keeps its notes until they can be put.
- **Test:** `UntrustedPlaceTest.aClockThatGoesAheadWhileTheStoreIsAwayIsNoted`.
