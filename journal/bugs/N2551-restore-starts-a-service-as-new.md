# N2551: a restore started a service as new, which paid twice

- **Found by** an outside check of the operator's tools, by a model.
- **How it showed:** A service that was added after the restored time repeated its serial numbers, and paid while effects were held.
- **Cause:** Only groups that the backup showed were marked as restored. A damaged object, an absent store or another `url` hid that one.
- **Fix:** Every group of the cluster file is marked. The heads are counted before the log is read, so damage no longer lets a file without the service pass.
- **Cost:** A service that really is new at a restore skips serial numbers too. One that neither the backup nor the file has, and that is deployed later, cannot be told from a new one.
- **Test:** `RestoreTest.aServiceThatTheBackupDoesNotKnowMayHaveRun`, seen to fail.
- **Status.** Fixed in 0.7.0: a service that is deployed later [counts as restored](../ask-what-the-receiver-holds.md#a-service-that-is-deployed-after-a-restore).
