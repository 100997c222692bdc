# An upgrade's conversion did not ask for room

- **Found by** reading, in the work on [full disks](../disks-at-their-limits.md).
- **Cause.** A conversion's steps were proposed whatever the disks had left. The check made its trial conversions on the running node's disk, and deleted each before the next, so it neither spared that disk nor showed that all would fit.
- **Fix.** The check adds up what all of a node's conversions write, and fails before a step unless three times that fits beside the reserve. A leader paces a step of over 16 KiB like a repair's, and refuses commands as `overloaded` while it has no room. Smaller steps go at once, since reads and expiry wait for them.
- **Tests.** `ReplacedRowsTest.aLargeConversionWaitsForRoomOnTheDisk_andGoesOnOnceThereIsSome`, seen to fail, and `ConversionRoomTest`.
