# A replica with a bad sector was never rebuilt

- **Found by.** An outside check of the known issues, by a model.
- **How it showed.** It failed, reopened and took the lead again, for ever.
- **Cause.** A read error was no sign of damage.
- **Fix.** After an EIO the closed replica reads all its files, at most every 30 s. One that cannot be read counts as damage. If the group cannot spare the replica, it reopens as before.
- **Test.** `LostCopiesTest.aReplicaWithAnUnreadableFileIsRebuilt`.
- **Costs and what failed.** Counting repeated errors would also rebuild after failed writes, which takes a sound log away for nothing.
