# N5106: A node that returns fills its own disk with half-fetched snapshots

- **Found by** an outside check of limits, by a model. Eight replicas of 90 MB had 210 MiB free, and none caught up, even after a restart.
- **Cause.** All of a node's replicas fetch their snapshots at once, beside their old files, and keep the parts after a failure.
- **Open.** Not tried yet. See [N5101](N5101-two-low-disks-are-filled-by-the-third.md).
- **Test.** None yet.
