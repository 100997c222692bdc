# A lone voter led without proving its disk

- **Found by.** A model, whose test of a lost group happened to have one replica.
- **How it showed.** An empty replica that was placed alone led at once, beside the group that it should have joined. So did a disk from the time when its replica was the only one, as it is after a resume from one survivor.
- **Cause.** MicroRaft makes a lone voter the leader as it starts, before the disk's gate is asked. And the census took a log's members for enough witnesses, though the only member was the disk in doubt.
- **Fix.** MicroRaft starts with a stand-in for a second voter, which is removed before anything is heard or said. A lone member also has to hear the nodes of the placement.
- **Tests.** `MoveSimulationTest.aWipedReplicaThatAMoveIsToLeaveAloneFoundsNothing` and `aDiskFromWhenItsReplicaWasTheOnlyOneDoesNotLeadAlone`.
- **Costs.** A lone survivor whose machine reboots before the group has grown again waits for the placed nodes, or for another resume.
