# K443: The disk's forecast ignored rows

- **Found by** a run that [filled three disks](../peak-season-by-node.md) two minutes after `status` had said four days. [Logs and snapshots were added then](../history-in-slices.md#the-disks-forecast).
- **Cause.** History levels off at the retention, and rows do not. A cluster whose rows kept growing was told that its disks would never fill.
- **Fix.** `RowGrowth` keeps each day's smallest size of a replica's tables, and takes the lesser of two days' gains. So drafts, merges, an import and a refill do not count. It needs three days after a start, since it is kept in memory.
- **Test.** `DiskForecastTest.rowsCountToo`. No real node was run for three days, and the run that filled its disks was not repeated.
