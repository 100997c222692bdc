# K163: Disks could grow without limit

**Found** by a model that read the journal. A repair at `needs-approval` stops expiry, and each replica kept up to 256 MB of log.

**Cause.** The log's size took no account of how many replicas share a disk.

**Fix.** All logs together keep about a quarter of the disk, and each at least 8 MB.

**Test.** `KeptEntriesTest.manyReplicasLogsTogetherLeaveMostOfTheirDisk`.

**Why history must still grow.** Such a repair may yet be stopped, and its take-back replays everything that has read its values since. Any later action may be among those. So expiry would have to take the operator's choice away, as lapsing decisions did (K202). `status` and the alerts warn from the first day.
