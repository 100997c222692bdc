# N5102: Healing one dead node fills every sound disk

- **Found by** an outside check of limits, by a model. Four nodes were about 90% full, and afterwards none of 16 partitions took writes.
- **Cause.** `Allocator.accepts` wants only twice one replica's store. It leaves out the reserve, the log, and the other copies on their way.
- **Open.** Not tried yet. See [N5101](N5101-two-low-disks-are-filled-by-the-third.md).
- **Test.** `ReplicaPlannerTest.healingLeavesEachDiskItsReserve` is expected to fail.
