# K106: one group's outage kept all later writes out of a restore

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** The latest restorable time stood still, so a restore lost what healthy services had written meanwhile.
- **Cause:** A cut had one time for all groups.
- **Fix:** A group whose backup ends sooner is restored to its own end, and to the others it is resumed. The default time is the last of the groups within 15 s of the furthest. The ticket has a hash of those ends, so that all machines restore the same.
- **Test:** `UntrustedPlaceTest.aServiceThatIsDownKeepsNoOthersWritesOutOfTheBackup`, `norDoesTheCoordinator`, and `UnevenRestoreTest.aCalleeWhoseBackupEndedSoonerRunsItsLostCallAgain_andAsks`.
- **Cost:** Such times are not listed or audited, and `verify` refuses them.
