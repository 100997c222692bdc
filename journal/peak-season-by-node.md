# Peak season, with a coordinator that deals with nodes

## The question

[The last run on many machines](peak-season.md) lost a zone in mid-repair, left one write in 500 unserved, and was not checked to the end.
Since then the seal is stored, failures are found by node, look-ups shed load, and the coordinator deals with nodes.

**Does a repair of 2.6 million actions in 500 partitions now end right, with no write unserved, when a zone is cut off and loses its power? And what does it cost with no fault?**

One machine of 32 cores cannot say. The fleet's runs fill 28 of its cores, so a restarting node takes them from all the others, and crowding hides the design.
At this size live traffic alone took 21 cores, and two zones must carry it and the repair. Nor has one machine a network to cut, or unsynced writes to lose.

The smallest cluster that answers it is the earlier quarter: six machines of 8 cores in three zones, and one for the clients. The whole size waits until this one holds.
