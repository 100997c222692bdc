# N2117: A stale cluster file undid a deployment on the machine that had made it

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** The earlier file was copied to all machines. Two kept the deployment. The one whose own file had been deployed paid the replaced provider.
- **Cause.** A node remembered only what it had when the rollout came, and there that was the deployment itself.
- **Fix.** It remembers every jar, setting and connector that it has had, and does not start with one that the deployment replaced.
- **Test.** `RolloutTest.theMachineThatDeploysDoesNotGoBackToItsEarlierFile`.
