# K402: `backup status` went on listing times whose objects had rotted

**Found** by reading [an earlier fix](../late-and-damaged-objects.md), by a model.

**How it showed.** One byte of an earlier log file, past the 16 MiB that the audit reads, or of a file that only earlier snapshots have, went bad. `restore` refused those times, and `status` listed them until they were pruned.

**Cause.** Only `backup check` read those bytes, and it records nothing.

**Fix.** The nodes read every such object once a day (`ReadBack`), and put a gap from the group's last sound batch to its next snapshot. With the leaders' daily check of their latest snapshots, that covers every byte.

| Option | Why not |
|---|---|
| Let the audit read all that it sweeps | The whole backup would pass through the coordinator's node every 14 hours |
| Mark a damaged object, and let the audit work out the times | A new kind of object, only so that the last two hours are covered too. Those get a new snapshot within an hour anyway |
| Read each object once, after its upload | The upload has a checksum already, and rot comes later |

**Cost.** Each day the nodes together read the log of `keepDays` once more, which is seven times what they upload. It was not measured at scale. A node that is down leaves its share for another day.

**What no design removes.** An object can rot just after it was read. So a listed time has been sound within about a day, and `backup check` says whether it is now.

**Test.** `DamagedObjectsTest.aDayAfterAnEarlierObjectHasRottedEveryListedTimeRestores`, which fails without the gaps.
