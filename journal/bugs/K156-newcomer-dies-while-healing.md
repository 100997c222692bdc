# K156: A group halted if its newcomer died during healing

- **Found by.** A model's reading of the journal and the manual.
- **How it showed.** In a simulation, a group had no leader although two of its three first replicas ran.
- **Cause.** The newcomer got its vote before the dead member lost its own, so all three that ran were needed.
- **Fix.** `Membership` fills the newcomer, removes a silent voter that is to leave, and only then promotes.
- **Test.** `MoveSimulationTest.aNewcomerThatDiesAsItReplacesADeadVoterHaltsNothing`.
- **Cost.** If the newcomer dies between the two steps, the group has two voters until the next move.
