# N4502: Some tens of thousands of revoked names kill the cluster

- **Found by** an outside check of limits, by a model. With 96 partitions, two default nodes ran out of heap at 15,000 and 18,000 names, and again after a restart.
- **Cause.** Each leader builds its own `RevocationLog`, at about 400 bytes a name, and no budget counts it.
- **Open.** Not tried yet. The names must be shared by a node's leaders, or lie on disk.
- **Test.** `OrderCostsTest.aLeaderDoesNotLoadACopyOfItsOwnOfEveryRevokedName` is expected to fail.
