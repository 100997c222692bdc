# A resume let the empty newcomer win

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** The only survivor with data was no longer placed, and retired.
- **Cause.** The survey asked only the placement, and the members that those named.
- **Fix.** With no leader, it asks every node that may hold the group: see [the design](../moves-resumes-and-disks.md).
- **Test.** `LostCopiesTest.aResumeFindsASurvivorOutsideThePlacement_andKeepsWhatAGoneNodeBringsBack`.
