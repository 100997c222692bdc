# K216: a restore drill harmed the real cluster

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** A real node that started empty from the shared secrets could not link. By reading, the drill would also have pruned the real backup.
- **Cause:** The note in the secrets did not say which nodes it was for.
- **Fix:** The note is gone (N2104). An incarnation that ran on after a restore is never pruned by it.
- **Test:** `RestoreTest.aDrillThatSharesTheSecretsShutsNoRealNodeOut` and `UntrustedPlaceTest.aDrillNeverPrunesTheClusterThatRanOn`.
