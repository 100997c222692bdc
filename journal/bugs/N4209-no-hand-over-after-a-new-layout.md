# N4209: The earlier release did not hand over if `layout.json` had a new format

- **Found by** an outside check of upgrades, by a model. A node that was killed after the upgrade exited with "has format 2".
- **Cause.** The launcher read `deployed.json` and `layout.json` before anything looked at `upgraded.json`.
- **Fix.** It reads neither for a node that a later build has taken over. It still needs the cluster file, to find the data folder, and no release writes that. For 0.7.0 both files [stay frozen](../format-changes.md).
- **Test.** `LastSwitchTest.whatTheLaterBuildHasWrittenIsNotReadBeforeTheHandOver`.
