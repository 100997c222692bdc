# A wiped replica elected a lagging one

- **Found by.** An outside check of moves, by a model.
- **How it showed.** In a pending move, 50 acknowledged rows were cut from the log that had them.
- **Cause.** The wiped replica heard only the empty newcomers, and took a floor of zero from them.
- **Fix.** Blank replicas vouch for nobody: see [the design](../moves-resumes-and-disks.md).
- **Test.** `MoveSimulationTest.newcomersDoNotVouchForAWipedMember`.
