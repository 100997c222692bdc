# A rolling restart could not add a service

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** `unpick restart` waited ten minutes for the first node, as would the runbook's procedure.
- **Cause.** A new group starts only once all its nodes have it, and a node was ready only once each of its groups had a leader.
- **Fix.** A blank replica is `founding` while all of its group's nodes answer, none has a log, and some do not know the group. That counts
  as ready. `restart` spares such a group no majority, and starts the nodes that are down together.
- **Test.** `RollingDeployTest.aNodeWhoseJarMisplacesAFieldIsNotReady_andAServiceCanBeAddedOneNodeAtATime`.
