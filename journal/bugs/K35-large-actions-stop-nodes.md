# Legal actions of 3.7 MB in 48 partitions stopped default nodes

**Found.** A known issue, which an outside check by a model ran on real nodes. The calls were stored, so the nodes exited again after each
restart.

**Cause.** Only actions over 4 MiB took the node's turn, and each leader could have 8 MiB of entries unsettled. A node led 16.

**Fix.** Both bounds now follow a leader's share of the node's memory, down to 1 MiB for the turn, and a follower waits for room for any
entry over 1 MiB.

**Test.** `LargeDraftsTest.aLeaderThatIsShortOfMemoryTakesTurnsWithMediumActions`.

**Cost, and what is left.** On a node that leads many partitions, such actions run one at a time, and a request may get `overloaded`
meanwhile.

**Without the fix.** With the fixed bound of 4 MiB for the turn, the test fails. It does not cover the other bounds.
