# Setting processPerReplica started an empty cluster

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** `up` and `status` exited 0, and every row was absent.
- **Cause.** The processes got new names and folders, which looked like a first start.
- **Fix.** A node with no layout reads those of the folders around its own. It refuses a file that has dropped every holder of a group, and says how to move instead.
- **Test.** `ClusterFileTest.aFileThatDropsEveryNodeWithDataIsRefused`.
- **The rest of it.** New nodes on other machines see no old folder, and still started empty. A group is now [founded once](../moves-resumes-and-disks.md#founded-once). The tests are `MoveSimulationTest.aFileThatHasDroppedEveryHolderFoundsNothing`, and two in `LostCopiesTest` that end with an operator's word.
- **What failed.** The first test gave the new nodes nothing that a first start does not have, so no design could pass it. It now gives one node the knowledge that real nodes keep.
