# N5104: A mere plan uses up the disks' reserve, and reads stop

- **Found by** an outside check of limits, by a model. Writes were being refused for lack of room, and a plan changed 6,000 large texts.
- **Cause.** Drafting and publishing never ask about the disk.
- **Fix.** Repairs, calls and postings slow down as a disk fills, and stop inside its reserve. See [the account](../disks-at-their-limits.md).
- **Test.** `FullDisksTest`, and `GroupRoomTest.aLargeRepairStopsInsideTheReserve_thoughNewsOfTheDiskIsLate`. They replace an expected failure that wanted no slice at all, which would stop look-ups too.
