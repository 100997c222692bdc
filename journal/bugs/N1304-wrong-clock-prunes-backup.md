# N1304: a wrong clock pruned the whole backup

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** After eleven minutes with a clock a month ahead, no real time could be restored.
- **Cause:** The horizon was the latest commit time less `keepDays`.
- **Fix:** Only hours that have a log folder count (`Incarnation.runningSince`). That needs no new state, so it holds for earlier backups too.
- **Test:** `UntrustedPlaceTest.aClockThatJumpsPrunesNothing_andLaterTimesKeepTheirMeaning`. Two tests of pruning in `BackupTest` let their hours pass in one jump, and now upload in each.
- **Cost and limits:** Time in which the cluster or the store was off does not count either, so more is kept.
