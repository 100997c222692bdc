# N1310: a true `lost` about a posting paid twice

- **Found by** an outside check of the backup and of losses, by a model.
- **How it showed:** After a restore, the posting's handler charged its card again, unasked.
- **Cause:** The answer ended the doubt, so the posting arrived as new. But the ledger lacked it only because it had been restored too.
- **Fix:** For a posting that a loss has put in doubt, and that is still wanted, `lost` does what `send` does (`LostSteps.staysInDoubt`).
- **Test:** `DoubtPassesOnTest.norDoesAPostingThatAPersonRightlyCallsLost`.
