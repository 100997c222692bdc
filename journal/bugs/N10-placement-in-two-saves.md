# Two saves of the cluster file emptied a group

- **Found by.** An outside check of the operator's tools, by a model.
- **How it showed.** A group that was placed on three new nodes, in two edits with no move between, started empty.
- **Cause.** The check compared each file with the last, and the new nodes founded the group.
- **Fix.** They now find the group where it is, and the move works: see [the design](../moves-resumes-and-disks.md).
- **Test.** `LostCopiesTest.aGroupThatIsPlacedOnBlankNodesAloneIsFoundAndMoved`.
