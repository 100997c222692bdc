# N1108: A partition fails on every leader after an overtaker

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Rebasing queued a visit below the frontier.

**Fix.** Each attempt now stores the actions and cells that it has used (`UsedCells`), and a repair overtakes only if it shares none. More small repairs wait: 6 of 23 in one run of `together`, against 0 of 25. An attempt that 0.5.0 began now makes such a visit, which only offers a call its own input again, so a halted store goes on (`FinalValuesTest.soDoesOneThatAnOvertakerHadLeftAVisitBelowTheFrontier`).

**Test.** `OvertakingTest` demands the wait. This sequence has no test of its own.
