# N1003: Removing nodes took away every copy of a service

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** A service was deployed when only joined nodes were left. Each later `node remove` exited 0 without copying it.
- **Cause.** Groups entered the topology only from the prevailing cluster file, and joined nodes have no say in that.
- **Fix.** With no prevailing file, the planner adopts every group that has a leader. A node is not removed while any leader's log names it.
- **Test.** `ReplicaPlannerTest.aGroupThatBeganWithOnlyJoinedNodesLeftMovesOffOneThatIsRemoved`.
