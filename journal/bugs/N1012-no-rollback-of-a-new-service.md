# N1012: A failed deployment that added a service could not be rolled back

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The earlier jars were refused both with and without the service.
- **Cause.** `LayoutRecord` bound a node to services that had never started.
- **Fix.** Services at the end may be dropped if the node has a topology, and neither that nor its own notes say that they have run.
- **Test.** `RollingDeployTest.aServiceThatNeverStartedCanBeDroppedAgain`.
