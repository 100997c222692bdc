# A resume ignored a node that was no longer placed

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** `replica resume --gone c` said that no group needed it, while all waited for c.
- **Cause.** The command filtered the names by the placement.
- **Fix.** It goes by the group's own survey, and `status` takes the members from the best log. It also waits for a leader that has just lost its majority to step down.
- **Test.** `ReplicasTest`, `StatusRoutesTest.aGroupWithNoLeaderIsWhereItsLogsSay_notWhereItIsPlaced`.
