# The mirror kept rows that a repair had removed

- **Found by.** An outside check of the mirror, by a model.
- **How it showed.** After `unpick_mirror` was lost, a full copy left a revoked agent's row, and `current_at` moved on.
- **Cause.** A copy ends by deleting the rows that lack its number. The count began again at 1, which the old rows had too.
- **Fix.** A copy's number is above any in the tables.
- **Test.** `MirrorRestoreTest.rowsThatARepairRemovedGo_whenTheMirrorsStateWasLost`.
