# K301: checks stopped for good after a loss (also K302 and K305)

- **Found by** a reading of the manual and the journal, by a model.
- **How it showed:** No run showed it.
- **Cause:** One loss turned off the check of revisions, and most of the simulator.
- **Fix:** Only a redo may revise twice, unless the coordinator went back. Once at rest, the simulator plays another storm under all checkers. `verify` accepts a missing caller only in a partition that had a loss, and reports missing code and older calls that never ran as gaps.
- **Test:** `RepairVerifierTest.aLossExcusesOnlyItsRedoForRevisingAnActionTwice`, `aCallThatHasNotRunSinceBeforeTheRepairIsAGap`, and `lab simulate --losses`.
- **During a recovery:** The checkers of single commits and answers now watch too, starting afresh at each loss: `RevokedAgentsAreBlocked`, `StatusesOnlyMoveForward`, `LimitsHold`, `CausesSortFirst`, `PlansTakeNoNumbers`, and that no revision changes. So does `LiveWritesContinue`, unless the coordinator has lost its reasons to refuse.
  They found [N2522](N2522-resumed-partition-serves-a-blocked-agent.md). With `newcomer-serves-at-once` planted, 4 of the first 60 seeds of `--losses` fail, where none did.
- **Open:** No repair's result is judged until the cluster is at rest, since one can end before a loss is noticed. So nothing checks in that time how cells switch, what steps wait for, or a repair's sums and lists. Nor who may revise: 11 times in 400 seeds, a repair revised twice or out of its turn. [K303](K303-checks-after-a-loss.md) has what they demand. [K305](K305-verify-takes-any-status.md) has the effects' statuses.
