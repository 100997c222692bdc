# K301: checks stopped for good after a loss (also K302 and K305)

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** No run showed it.
- **Cause:** One loss turned off the check of revisions, and most of the simulator.
- **Fix:** Only a redo may revise twice, unless the coordinator went back. Once at rest, the simulator plays another storm under all checkers. `verify` accepts a missing caller only in a partition that had a loss, and reports missing code and older calls that never ran as gaps.
- **Test:** `RepairVerifierTest.aLossExcusesOnlyItsRedoForRevisingAnActionTwice`, `aCallThatHasNotRunSinceBeforeTheRepairIsAGap`, and `lab simulate --losses`.
- **Open:** From a loss until the cluster is at rest, only the checkers of losses watch. [K303](K303-checks-after-a-loss.md) has what they demand. [K305](K305-verify-takes-any-status.md) has the effects' statuses.
