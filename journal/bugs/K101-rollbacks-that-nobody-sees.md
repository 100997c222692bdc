# K101, K102, K104, K105, K210 and K227: What replicas cannot tell apart

- **Found by.** A model's reading of the journal and the manual.
- **State.** [Proved impossible](../what-replicas-cannot-know.md), but for the wait for the backup. In each pair below the nodes hold the same bytes and get the same messages, so they must act alike.
- **K101.** A disk that drops its last synced writes, and one that never got them. A second synced note of the log's end would report a single lost sector, for one more sync in each commit. That doubles the time of a sync, and [does not help against the likely cause](../what-replicas-cannot-know.md#k101-a-majoritys-disks-forget-a-sync).
- **K102.** A majority beside a dead node, and one that was declared gone and is wholly cut off. [N1006](N1006-gone-nodes-serve-again.md) narrows it: at its start it asks every node that it knows. Nodes without a replica could pass the resume on too, which is not built.
- **K104.** A paused machine, and an older image of its memory, once those who saw more are away.
- **K105 and K210.** A reboot, and every voter rolled back by a snapshot. Only a witness outside the disks helps. The backup is one: a leader whose store ends before the backup's last commit now raises `history-lost` (`Witnesses`, `DiskSnapshotTest`). A node used to go on without it after ten seconds. Now a group that has rebooted [waits for it](../effect-gate.md).
- **K227.** Two that rebooted beside a dead third, and two that were rolled back beside the only true copy. Waiting is the safe act.
- **Test.** `UnseenRollbacksTest`, and `DiskRuleTest.soIsASyncedSectorThatIsLostJustBeforeAPowerCut`. They are expected to fail.
