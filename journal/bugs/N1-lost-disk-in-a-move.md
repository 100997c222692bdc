# One lost disk during a move founded the group anew

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** With a move from a, b, c to a, d, e pending, a lost its disk. All rows read as absent, and b and c retired their data.
- **Cause.** Blank replicas asked only the nodes of the placement, and a replica retired on the word of any leader.
- **Fix.** A group is founded only once every node that may hold it has answered: see [the design](../moves-resumes-and-disks.md). A replica retires only on a committed list, from a leader of the latest lineage.
- **Test.** `MoveSimulationTest.blankReplicasFoundNothingWhileANodeThatMayHoldTheGroupIsSilent`.
- **Costs and what failed.** A first start needs every node on other hosts.
