# N1323: verify stayed incomplete for an overtaker, or after a restore

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** "Actions that were checked only as later repairs left them", once a decision was answered.
- **Cause:** Replaced revisions were not even looked at in those cases.
- **Fix:** They always are, and only those that could not be judged are a gap. After a loss a match counts, and a difference is a gap.
- **Test:** `ReplacedRepairsTest.soIsOneThatOvertookIt` and `RepairVerifierTest.aRepairThatWasReplacedBeforeARestoreIsVerified`.
