# N2123: Nodes with new disks never learnt of a joined node that had the data

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** `status` lacked the node, and `replica resume` did nothing. Once, `replica found` was accepted beside it.
- **Cause.** With no coordinator, nodes only asked each other for later topologies, and nobody asks a node that it does not know.
- **Fix.** A node also gives its topology to a peer whose own is earlier.
- **Test.** `NewDisksTest.aJoinedNodeTellsNewDisksOfItself_thoughThereIsNoCoordinator`.
