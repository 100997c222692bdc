# N2129: A backup joined two histories of a group that was put back from copies

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** The share was mounted late, so the new history had passed the backup's end. A restore then had lost rows and lacked saved ones.
- **Cause.** The upload went on if the batches' numbers followed, and copies use the same numbers again.
- **Fix.** A new leader goes on only if its log has the backup's last batch, by commit time. Otherwise it begins with a snapshot. And a node that has run with a backup asks an empty or missing place again for ten seconds before it leads.
- **Test.** `BackupTest.aGroupThatWentBackToCopiesBeginsANewChain`, and `DiskSnapshotTest`.
