# N2125: An edit to one key of a connector or a jar took back a deployed change to another

- **Found by.** An outside check of the tools for nodes, by a model, from reading.
- **Cause.** The guard of N1007 compared each connector and each jar's settings only as a whole.
- **Fix.** It also compares each key.
- **Test.** `RolloutTest.anEditOfOneSettingTakesBackNoOtherThatWasDeployed`.
