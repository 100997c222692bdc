# A leader whose disk hung was never replaced

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** Writes and reads failed for good, while `replica list` showed no problem.
- **Cause.** Heartbeats need no disk, and nothing watched a write that did not end.
- **Fix.** A replica whose write has taken 5 s steps down, does not stand, and is `failed` until the write ends.
- **Test.** `MoveSimulationTest.aLeaderWhoseDiskHangsGivesWay`.
- **Costs and what failed.** A disk that once takes 5 s costs an election.
