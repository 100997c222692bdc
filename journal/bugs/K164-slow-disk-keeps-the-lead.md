# K164: A node with a slow disk keeps its leaderships

- **Found by.** A model's reading of the journal and the manual.
- **State.** Open, and not tried. It costs only time.
- **Cause.** Only a paused process, or a write that takes 5 s, makes a node hand over.
- **Test.** `MoveSimulationTest.aLeaderWhoseDiskIsOnlySlowGivesWay`, expected to fail.
