# N4503: A service that comes back kills the nodes of its callers

- **Found by** an outside check of limits, by a model. Calls of 600 MB had waited for 24 partitions.
- **Cause.** Only a repair's links had a budget. Those of calls and of the outbox sent up to 4 MiB to each peer at once, for every pair of partitions.
- **Fix.** Every link draws on an eighth of its leader's memory, which is a share of the node's. The peers that have a backlog share that, and each may always have one packet. A repair's links now also divide by those peers, and no longer by all that they have ever had.
- **Test.** `core.link.LinksTest.backlogsForManyPeersLeaveWithinTheLeadersMemory_andEachPeerGetsSome`.
