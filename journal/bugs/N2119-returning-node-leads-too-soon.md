# N2119: A node that was away for a deployment sent effects to the replaced provider

- **Found by.** An outside check of the tools for nodes, by a model.
- **Cause.** It led its only replica for the seconds until it heard of the deployment.
- **Fix.** After a start it leads nothing until most of the coordinator's nodes have shown their topology.
- **Cost.** Up to ten seconds at a start while the coordinator is down. It then goes on, since writes are promised to need no coordinator. To a node that is wholly cut off, a deployment and none look alike.
- **What failed.** The wait was first counted on the controller's thread, which blocks while the coordinator has no leader. A resumed coordinator then stayed down, as `ChosenOrdersTest` showed.
- **Test.** `RollingDeployTest.aNodeThatStartsLeadsNothingUntilItHasAskedForDeployments`.
