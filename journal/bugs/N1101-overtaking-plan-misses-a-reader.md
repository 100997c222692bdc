# N1101: An overtaking plan leaves a revoked discount

Found on real nodes in an outside check of repairs, by a model.

**Cause.** The plan was drafted on a history that the other repair then changed.

**Fix.** Each attempt now stores the actions and cells that it has used (`UsedCells`), and a repair overtakes only if it shares none. More small repairs wait: 6 of 23 in one run of `together`, against 0 of 25.

**Test.** `OvertakingTest` demands the wait. This sequence has no test of its own.

**Its script** applies the plan just as the other repair changes it. That approval can [lapse](../what-an-approval-covers.md), and the script then waits in vain.
The lapse is right: its author had not seen the bill. With one more `apply` there, and its check unchanged, the script passes.
