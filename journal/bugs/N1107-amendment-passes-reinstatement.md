# N1107: An amendment overtakes a reinstatement, and the write stays undone

Found on real nodes in an outside check of repairs, by a model.

**Cause.** Reinstated actions did not count as shared.

**Fix.** Each attempt now stores the actions and cells that it has used (`UsedCells`), and a repair overtakes only if it shares none. More small repairs wait: 6 of 23 in one run of `together`, against 0 of 25.

**Test.** `OvertakingTest` demands the wait. This sequence has no test of its own.

The simulator had met it as seed 150017054 (K110).
