# N2120: A group waited for a dead node that no resume could name

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** After a power cut with one new disk, a group waited for a destroyed node that had never held it. `replica resume --gone` did nothing.
- **Cause.** The survey listed only the group's replicas and placed nodes.
- **Fix.** It also lists the silent nodes that a replica waits for.
- **Test.** `NewDisksTest.aResumeCanNameADeadNodeThatHoldsNoReplica`.
