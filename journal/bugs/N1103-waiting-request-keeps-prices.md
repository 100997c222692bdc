# N1103: A waiting request after an overtaker leaves revoked prices

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A part of a draft switched before it had been rebased.

**Fix.** Each attempt now stores the actions and cells that it has used (`UsedCells`), and a repair overtakes only if it shares none. More small repairs wait: 6 of 23 in one run of `together`, against 0 of 25.

**Test.** `OvertakingTest` demands the wait. This sequence has no test of its own.
