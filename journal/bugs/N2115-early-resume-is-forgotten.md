# N2115: A resume just after the nodes started was acknowledged, and did nothing

- **Found by.** CI, where `DiskRuleTest.afterEveryMachineRestartsTheOnlyGoodLogWins` gave up waiting. It then failed 1 of 400 runs on one core.
- **How it showed.** Two replicas with new disks had the resume's lineage, but were `unproven`, so the group stayed halted.
- **Cause.** A replica with a new disk draws its mark's number at random, and starts its proof again if a peer knows a higher one. That forgot the order, if the order had come before the first answer.
- **Fix.** A replica takes a resume only once every other survivor has answered it (`Resuming`). After five seconds without that, it refuses.
- **The same mistake elsewhere.** A survivor that had already found the new leader refused the order as "moved on", though it had worked. It now agrees.
- **Wrong guess.** A simulation that resumed at once passed 1,000 seeds, since its links need no dialling. With two links cut for 300 ms, 4 of 12 failed.
- **Test.** `ResumeSimulationTest.aResumeThatComesBeforeTheLinksAreUpHolds` and `aSurvivorThatFindsTheNewLeaderFirstDoesNotRefuseTheResume`. Both failed without the fix.
- **Cost.** A round trip at most. No release had the bug.
