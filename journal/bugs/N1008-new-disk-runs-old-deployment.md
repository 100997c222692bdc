# N1008: A node with a new disk led with what it had before a deployment

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** It paid through a replaced connector, hid a service, and stalled a repair, for as long as any other node was down.
- **Cause.** `deployed.json` went with the disk. The node's turn to restart never came, and leaderships returned to it meanwhile.
- **Fix.** A node leads no partition until it has the topology, and no group while that names a deployment which it has missed. It restarts out of turn, and meanwhile refuses unknown names as retryable.
- **Test.** `GroupsTest.aNodeThatLacksADeploymentLeadsNothing` and `RolloutTest.aNodeThatMissedADeploymentRestartsOutOfTurn`.
- **With its own disk.** A node that was dead during a deployment may lead before it hears of that, if the coordinator is down. That was listed as leading with the old code, wrongly: a leader runs the release that its store calls active, and none becomes active while a replica is down. Its outside effects wait at [the gate](../effect-gate.md).
  But after ten seconds of asking in vain, it answered `not-found` for a service or handler that the deployment had added. That refusal is now retryable until it has heard the coordinator's nodes. `RolloutTest.oneThatCannotAskTheCoordinatorDoesNotDenyAServiceForGood` was seen to fail.
