# N1015: A joined node never learnt of a new peer port

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** It answered `unavailable`, even after a restart.
- **Cause.** The hash of a cluster file leaves those ports out, since a machine's copy may point at proxies. So the topology kept the old ones.
- **Fix.** Each node puts its own port into the topology.
- **Test.** `NodeOrdersTest.aNewPeerPortReachesTheTopology_whichIsAllThatJoinedNodesHave`.
