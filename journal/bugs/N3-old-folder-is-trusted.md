# An old folder at its earlier path was trusted

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** After `data` was changed and changed back, the old folder outvoted acknowledged writes.
- **Cause.** A mark is named by its folder's path, so the old path kept a mark that matched.
- **Fix.** Beside the marks, each replica notes which folder it last ran in, and erases that folder's mark when it starts in another.
- **Test.** `DiskRuleTest.aFolderThatTheReplicaHasLeftForAnotherIsNoLongerTrusted`.
- **The rest of it.** A mark on another machine is out of reach, so a node that went back to a machine that had not rebooted still won elections with its old folder. Marks now have [serial numbers](../moves-resumes-and-disks.md#marks-have-serial-numbers). The test is `MoveSimulationTest.aFolderOnAMachineThatTheNodeHadLeftIsUnproven`.
- **Costs and what failed.** That test first demanded `unproven` of a replica that could reach nobody, which no design can give: it sees just what an ordinary restart sees. It now stages the loss itself, with three replicas and with five.
