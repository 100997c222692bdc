# N1101: An overtaking plan leaves a revoked discount

Found on real nodes in an outside check of repairs, by a model.

**Cause.** The plan was drafted on a history that the other repair then changed.

**Fix.** Each attempt now stores the actions and cells that it has used (`UsedCells`), and a repair overtakes only if it shares none. More small repairs wait: 6 of 23 in one run of `together`, against 0 of 25.

**Test.** `OvertakingTest` demands the wait. This sequence has no test of its own.
