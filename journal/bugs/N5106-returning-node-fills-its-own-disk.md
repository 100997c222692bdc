# N5106: A node that returns fills its own disk with half-fetched snapshots

- **Found by** an outside check of limits, by a model. Eight replicas of 90 MB had 210 MiB free, and none caught up, even after a restart.
- **Cause.** All of a node's replicas fetch their snapshots at once, beside their old files, and keep the parts after a failure.
- **Fix.** Fetches that do not all fit take turns, and keep no parts while they wait. Snapshots that hold rewritten files are renewed. If that is not enough, one outdated replica deletes its files first. See [the account](../disks-at-their-limits.md).
- **Test.** `FetchRoomTest`, `ReplicatedLogTest.aSnapshotIsRenewedWithNoNewEntry_andServesARestartAndAPeer` and `PurgeTest.aCheckpointKeepsWhatIsRewritten_untilTheNext`. Only the script has run them together on a small disk.
