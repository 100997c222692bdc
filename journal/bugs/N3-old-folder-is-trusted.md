# An old folder at its earlier path was trusted

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** After `data` was changed and changed back, the old folder outvoted acknowledged writes.
- **Cause.** A mark is named by its folder's path, so the old path kept a mark that matched.
- **Fix.** Beside the marks, each replica notes which folder it last ran in, and erases that folder's mark when it starts in another.
- **Test.** `DiskRuleTest.aFolderThatTheReplicaHasLeftForAnotherIsNoLongerTrusted`.
- **Costs and what failed.** A mark on another machine is out of reach. The runbook says to reboot a machine before a node goes back to it.
