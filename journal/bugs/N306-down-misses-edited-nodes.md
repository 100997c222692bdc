# `unpick down` missed nodes whose entry had been edited

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** After `data` was changed, `down` said that no node was running, and deleted the pid files of three that took writes.
- **Cause.** A process was known only by the data folder that the file now gives it.
- **Fix.** It is also known by its cluster file and its name. `down` stops those that the file has dropped, too.
- **Test.** `LocalClusterTest.aNodeIsStoppedAlthoughItsEntryHasBeenEdited`.
- **What was dropped.** Trusting any node's process that is older than its pid file. `down` in a copy of the folder would then stop the original.
