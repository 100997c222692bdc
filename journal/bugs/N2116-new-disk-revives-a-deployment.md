# N2116: A new disk brought back a deployment that the machines' files had replaced

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** Release 3 was copied to each machine after release 2 had been deployed. A node that also got a new disk ran release 2, and paid the replaced provider.
- **Cause.** Only the lost disk knew that the machine's files were the later change.
- **Fix.** The topology notes a hash of the files that any node runs in place of the rollout. A node that missed the rollout and has those files runs them.
- **Test.** `RolloutTest.aNewDiskRunsTheFilesThatHaveReplacedTheDeploymentElsewhere`.
- **Limit.** If the new disk is the first to restart, it runs the deployed release, as the others still do, until one of them has restarted.
