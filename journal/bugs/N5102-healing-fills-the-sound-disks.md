# N5102: Healing one dead node fills every sound disk

- **Found by** an outside check of limits, by a model. Four nodes were about 90% full, and afterwards none of 16 partitions took writes.
- **Cause.** `Allocator.accepts` wants only twice one replica's store. It leaves out the reserve, the log, and the other copies on their way.
- **Fix.** A copy counts with its log and with those on their way, and has to leave twice the reserve. See [the account](../disks-at-their-limits.md).
- **Test.** `ReplicaPlannerTest.healingLeavesEachDiskItsReserve`.
