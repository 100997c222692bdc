# A node that missed two moves never started again

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** It refused the file over a group that it had never held.
- **Cause.** Each node compared every group with the last file that it had seen.
- **Fix.** Only a group's own replicas ask that it keeps a node. The others ask only that one of its nodes is still in the file. The message says what to do after missed moves.
- **Test.** `ClusterFileTest.aNodeThatNeverHeldAGroupMayHaveMissedItsMoves`.
