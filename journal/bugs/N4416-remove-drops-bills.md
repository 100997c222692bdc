# `attach remove` dropped bills without listing them

- **Found by:** An outside check of rules, by a model.
- **How it showed:** A bill that committed while the command waited for its lock was neither sent nor listed.
- **Cause:** The list was made before the triggers were dropped.
- **Fix:** The triggers go first. The list is made in the transaction that drops the journal, so the application does not wait for it. The partition records nothing once it is detached, and its last number takes out what a running adapter had still reported.
- **Test:** `SendsTest.aRemovalListsABillThatCommitsWhileItWaits` and `RereadingTest.nothingIsRecordedAfterADetachmentUntilAnAdapterStarts`.
