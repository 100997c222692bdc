# K120: after `replica choose`, an order of the losing side stood

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** On real nodes, its reinstatement let a revoked agent in.
- **Cause:** To the winning coordinator, what the partitions had from the loser looked like its own lost history, whose reinstatements must stand.
- **Fix:** Each change of the revocation log names its coordinator's lineage. One from a lineage that the winner never had ends none of the winner's blocks or revocations. A redo takes back what it had published, and what the agent has written since.
- **Test:** `ChosenOrdersTest.anOrderOfTheLosingSideUnblocksNobody` and `CoordinatorGoesBackTest.butNotOneOfASideThatWasResumedAndThenGivenUp`, both seen to fail.
- **Cost:** Six bytes in each change after a resume.
- **What stays:** The loser's revocations, decisions and amendments are the published history of groups that never forked. They stand, and are listed as `lost`. So does whatever the winner had taken over before the choice, since that is a part of the history that was chosen.
