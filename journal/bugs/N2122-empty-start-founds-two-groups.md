# N2122: `resume --start-empty` could found a group twice

- **Found by.** `OperatedClusterSimulationTest`, seed 11.
- **How it showed.** Two leaders of one lineage gave out different entries.
- **Cause.** The empty replicas had been opened with different placements, so the order left two of them out of the members. It still made their empty logs current. After a restart they took their members from the placement, and elected each other.
- **Fix.** An empty replica that the order leaves out waits for a leader.
- **Test.** `ResumeSimulationTest.emptyReplicasThatANewStartLeavesOutFoundNoSecondGroup`.
