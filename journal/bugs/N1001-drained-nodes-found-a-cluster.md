# N1001: Drained nodes with new disks founded a second cluster

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** Three nodes were drained onto joined ones, emptied, and started together. Both clusters acknowledged writes, and `status` exited 0.
- **Cause.** An empty node knows only the nodes of its file, and took their word that no group had ever run.
- **Fix.** Founding needs a permit (`Founders`), which is given once for a set of secrets, lies in the data folder, and is deleted once the coordinator has run. Without one, a node takes every group to have run until it has the topology. `unpick replica found` is an operator's word in its place.
- **It came back.** So that a file could be edited before the first start, any unused permit let every folder have one again. The script copies one machine's folder to the others, where the permits of other nodes stay unused. Now no folder gets a second permit.
- **Test.** `NewDisksTest.aDrainedNodeFoundsNoSecondCluster`, and `FoundersTest`.
- **Cost.** A first start on several machines takes one more command. So does one on a single machine whose data was deleted, but not its secrets. A permit among the secrets would have spared that, but is copied to every replacement machine.
