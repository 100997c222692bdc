# N4502: Some tens of thousands of revoked names kill the cluster

- **Found by** an outside check of limits, by a model. With 96 partitions, two default nodes ran out of heap at 15,000 and 18,000 names, and again after a restart.
- **Cause.** Each leader built its own `RevocationLog`, at about 400 bytes a name, and no budget counted it.
- **Fix.** A node's groups [share one copy](../shared-revocations.md). Three default nodes with 250 replicas each took 100,000 names, and a kill.
- **Tests.** `OrderCostsTest.aLeaderDoesNotLoadACopyOfItsOwnOfEveryRevokedName`, and `RevocationLogTest`.
