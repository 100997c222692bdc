# N2128: A deployment that a node had missed replaces later files

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A resumed node was given new jars by hand. The nodes that had been left out came back with an earlier deployment, and it restarted into that.
- **State.** Fixed: [only `deploy` changes jars](../only-deploy-changes-jars.md), and here a person is asked. Before that: The node's files changed while it could not hear the deployment, and nothing that it has says which came first. Files that were copied just before the deployment leave it the same state, and there the deployment must win. To ask would bar any node that was down for a deployment and whose files are kept in step by a tool. So the log decides.
- **Test.** `RolloutTest.filesThatWereReplacedByHandGiveWayToNoMissedDeploymentUnasked`.
