# N2104: a drill with the real cluster file shut a real node out

- **Found by** an outside check of the fixes to the backup, by a model.
- **How it showed:** A real node with a new disk could not link.
- **Cause:** A restore left a note in the secrets, and empty nodes believed it. The first fix, for K216, had only added addresses to it.
- **Fix:** The note is gone. An empty node asks its running peers until it has seen a cluster at work, and starts again if they are of a later restore.
- **Test:** `RestoreTest.aDrillThatSharesTheSecretsShutsNoRealNodeOut`, on real nodes. It fails if a restore leaves such a note again, and nodes believe it.
