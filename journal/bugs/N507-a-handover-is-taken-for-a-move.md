# `replica move` took a handover for a misplaced group

- **Found by.** CI, once: `NodeCommandsTest.aReplicaMovesToWhereTheFileNowPlacesIt` saw a second move list a group that had never been misplaced.
- **How it showed.** The command ordered a move of that group, which changed nothing, went into the audit trail, and was reported as made.
- **Cause.** Only a leader's word counted for where a group is. An earlier test had restarted the group's first node, and about five seconds later the lead was handed back to it.
  Surveying real nodes without a pause showed no leader for 27 to 39 ms in each of three such handovers. The first ended in term 3, as in CI.
- **Fix.** Between two leaders, the newest log says where the group is, if most of its members say the same (`ReplicaStatus.membersOf`). No waiting is involved.
- **The same mistake elsewhere.** For about two seconds after a move, `replica list` could show the removed replica as a follower, if its own node was asked, a lagging log named it, or the group was between leaders.
  The same test asserts that it does not. It is now left out. `status` already waits out a handover.
- **Tests.** `ReplicasTest.aGroupThatIsBetweenTwoLeadersNeedsNoMove`, and `AdminRoutesTest`. `CommandsTest` is unchanged.
