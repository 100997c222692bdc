# The daily check never read the log

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** A damaged entry went unseen for days, in a group that had no snapshot yet.
- **Cause.** Only checkpoints were read.
- **Fix.** The applied entries are read too. On damage the replica takes a snapshot, since its store is still whole, and waits to be rebuilt.
- **Test.** `LostCopiesTest.rotInTheLogIsFound_andASnapshotSavesWhatItHeld`.
