# A leader that nobody could connect to kept leading

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** No write through another node was saved, and `status` exited 0.
- **Cause.** Heartbeats use the leader's connections, and commands the followers'.
- **Fix.** `Reach` pings fellow nodes each second. A node with one-way links to a majority has a problem, so it hands over and is not handed back to.
- **Test.** `LostCopiesTest.aLeaderThatNobodyCanConnectToGivesWay`.
- **Costs and what failed.** Blaming both ends of each one-way link would leave no fit successor, so only the node that loses its majority is blamed.
