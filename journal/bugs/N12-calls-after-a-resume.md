# After a resume, new calls were dropped or never ran

**Found by** an outside check of the operator's procedures, by a model.

**How it showed.** Ten sales were acknowledged after a partition had been resumed, and none was posted. The next repair did not end.

**Cause.** Packets were numbered for each peer, and nothing realigned the numbers. A resumed sender used them again, so they were taken for repeats. A resumed
receiver waited for packets that had been deleted. The coordinator also ignored the reports of a partition whose term had gone back.

**Fix.** See [going back in time](../going-back-in-time.md), which also has the options and the cost.

**Test.** `PartitionGoesBackTest`.
