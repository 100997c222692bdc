# N1008: A node with a new disk led with what it had before a deployment

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** It paid through a replaced connector, hid a service, and stalled a repair, for as long as any other node was down.
- **Cause.** `deployed.json` went with the disk. The node's turn to restart never came, and leaderships returned to it meanwhile.
- **Fix.** A node leads no partition until it has the topology, and no group while that names a deployment which it has missed. It restarts out of turn, and meanwhile refuses unknown names as retryable.
- **Test.** `GroupsTest.aNodeThatLacksADeploymentLeadsNothing` and `RolloutTest.aNodeThatMissedADeploymentRestartsOutOfTurn`.
- **Limit.** By reading, a node that was dead during a deployment and kept its disk may lead until it hears of the later topology. That is about a second, if it reaches any informed node. Since [the gate](../effect-gate.md) it sends no outside effect meanwhile.
