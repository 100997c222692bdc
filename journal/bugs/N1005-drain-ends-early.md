# N1005: A drain said "drained" of nodes that were still a majority

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** After a placement was edited, `node drain` returned at once. Emptying those nodes lost writes.
- **Cause.** The listing counted where replicas should be, and the planner waits five minutes before it follows an edit.
- **Fix.** A node is drained once every group has a leader whose log does not name it. A move that holds up a drain begins at once.
- **Test.** `ReplicaPlannerTest.aNodeIsDrainedOnlyOnceItHasLeftTheLogs_whateverThePlacementSays`.
- **Cost.** No drain ends while any group has no leader.
