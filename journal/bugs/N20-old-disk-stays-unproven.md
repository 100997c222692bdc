# A disk from before a move stayed unproven

- **Found by.** An outside check of the disks, by a model.
- **How it showed.** It waited for two nodes that had retired, while its leader called it.
- **Cause.** It asked only the members in its own old log.
- **Fix.** It also asks the placement, whoever calls it, and now and then everybody.
- **Test.** `MoveSimulationTest.aDiskFromBeforeAMoveIsRefilled`.
