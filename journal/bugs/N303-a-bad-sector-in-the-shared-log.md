# A bad sector in the shared log failed every replica of its node

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** After a crash, each replica said "Input/output error" for good, beside a sound majority, and nothing named the file.
- **Cause.** The search for a bad sector covered only the replica's own folder.
- **Fix.** It covers the shared log too, and `status` names the file. Once a majority has logs without it, the replica gives up its entries there, and catches up. The shared log is deleted when every replica of the node is open.
- **Test.** `SharedLogTest.aReplicaCanDoWithoutAnUnreadableOne_whichThenStartsAfresh`. The node's search has no test: a first one, on a link to `/proc/self/mem`, passed without the fix, since that file's size is zero. The finder's script, which injects the error, passes.
- **What was dropped.** Skipping the unreadable file at once. A passing error would then lose an only replica's last writes.
