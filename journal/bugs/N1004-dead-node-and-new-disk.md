# N1004: A dead node and one new or old disk elected an old log

- **Found by.** An outside check of the tools for nodes, by a model.
- **How it showed.** They served old values, and the writes that they acknowledged vanished.
- **Cause.** A replica took "nobody whom I know remembers more" for proof, though its list of nodes was lost with its disk.
- **Fix.** A voter that is empty, copied or has no replica is no witness. If there is any, every known node must be heard. If they are most of the voters, or one has no replica, only a leader or a resume opens the gate (`Census.needsResume`). Demanding a whole folder of every voter was tried first: it halts a group for one new disk after a power cut.
- **Test.** `ForgetfulNodesSimulationTest.aDeadNodeAndANewOrOldDiskElectNoOldLog`, and the random `noOldLogServesWhicheverNodesComeBack`.
- **Cost.** A group with a majority of empty or copied disks now waits for `unpick replica resume`, unless all are copies. Tests that had such a group go on by itself now give that order, and keep their checks.
- **What it broke.** A restore of two nodes of three halted, since marks left on those machines made their folders count as copies. `RestoreTest.aReplacedMachineLearnsOfTheRestoreFromItsPeers` showed that.
- **A script that changed.** N14's restores one folder of three. It now needs a resume, and is right with one.
- **And a race.** A group of copies halted if one became current before the others had heard it. A copy now counts as one until it has had a leader. `ResumeSimulationTest.aBackupFromAnyStepOfAMoveRestoresAllThatItHad` shows that.
