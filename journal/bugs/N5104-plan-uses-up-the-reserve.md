# N5104: A mere plan uses up the disks' reserve, and reads stop

- **Found by** an outside check of limits, by a model. Writes were being refused for lack of room, and a plan changed 6,000 large texts.
- **Cause.** Drafting and publishing never ask about the disk.
- **Open.** Not tried yet. See [N5101](N5101-two-low-disks-are-filled-by-the-third.md).
- **Test.** `MachineDriverTest.aFullDiskAlsoStopsARepairFromDrafting` is expected to fail.
