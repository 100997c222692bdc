# After every machine had rebooted, a node's old machine was trusted again

- **Found by.** An outside check of the fixes, by a model.
- **How it showed.** A node moved, the cluster lost power, and the node went back to its old machine. In half the runs its old folder outvoted acknowledged writes.
- **Cause.** The fix for N3 kept the marks' serial numbers only in the marks, so they began again at random. The wrong guess: that the floor after a reboot covers it. That covers only the writes before the reboot.
- **Fix.** Each replica also saves the numbers in its folder, and a new one is drawn above those.
- **Test.** `MoveSimulationTest.aFolderOnAMachineThatTheNodeHadLeftIsUnproven`, where all reboot.
- **Costs.** Two syncs on each replica whenever one of its group starts unproven.
