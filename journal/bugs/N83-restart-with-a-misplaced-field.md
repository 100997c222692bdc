# A rolling restart with a misplaced field took its partition down

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** `unpick restart` went through all three nodes and exited 0, and the partition had no leader.
- **Cause.** Only a leader compared its tables with the stored ones, so a restarted follower was ready.
- **Fix.** A replica compares them when it opens, and reports itself failed. It still follows and votes. The node is then not ready, and
  `restart` stops there with the reason.
- **Test.** `RollingDeployTest.aNodeWhoseJarMisplacesAFieldIsNotReady_andAServiceCanBeAddedOneNodeAtATime`.
- **Costs and what failed.** The check is against the replica's snapshot, which a planned stop saves. One that has none yet finds out when
  it leads, as before.
