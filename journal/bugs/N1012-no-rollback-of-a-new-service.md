# N1012: A failed deployment that added a service could not be rolled back

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The earlier jars were refused both with and without the service.
- **Cause.** `LayoutRecord` bound a node to services that had never started.
- **State.** Open. A fix let services at the end be dropped if they had never run. It was undone, since it caused [N2093](N2093-rollback-stops-nodes-starting.md). A sound one must also stop the service from being founded.
- **Test.** `RollingDeployTest.aServiceThatNeverStartedCanBeDroppedAgain`, expected to fail.
