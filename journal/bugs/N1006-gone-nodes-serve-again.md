# N1006: Nodes that a resume had left out served their old history

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** Once the survivor had been drained, two gone nodes came back, elected each other and acknowledged writes.
- **Cause.** The drained survivor's "I have no replica" counted as a witness's word.
- **Fix.** That of [N1004](N1004-dead-node-and-new-disk.md). Also, a replica whose mark proves its disk asks every known node before it stands, and one that is not placed stops when it sees a leader of a later lineage.
- **Test.** `ForgetfulNodesSimulationTest.goneNodesElectNobodyOnceTheSurvivorHasRetired`.
