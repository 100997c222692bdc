# N2121: A cluster file that was copied during the upgrade undid a deployment

- **Found by.** An outside check of the tools for nodes, by a model.
- **Cause.** The guard of N1007 needs a list of the machine's earlier jars, which 0.5.0 did not save.
- **Fix.** It is made from the node's copy of the replaced release.
- **Test.** `RolloutTest.aCopyOfTheDeployedFileDoesNotBringTheOldJarBack`.
