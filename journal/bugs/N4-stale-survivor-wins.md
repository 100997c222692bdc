# A resume let a stale survivor lead alone

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** A replica that had missed the growth from three to five made itself the whole group.
- **Cause.** Each survivor applied the order to its own list of members.
- **Fix.** One node compares all logs and gives one order: see [the design](../moves-resumes-and-disks.md).
- **Test.** `ResumeSimulationTest.aStaleSurvivorDoesNotOutvoteTheRest`.
