# N2201: In an outage, a replay that waits holds the cells that it has only read

Found by seed 79704966319 at 9c8dd124, as `OutagesHoldUpLittle`.

**Cause.** The fix of N1110 held all that a waiting replay had read, since the early switch for a rejected request knew no declarations. In an outage, that held a field for a query that can write nothing.

**A wrong guess.** The seed was first put down to K153, whose fix did not mend it.

**Fix.** The early switch is gone, and so is this rule. All that the handler may write is held, as before.

**Test.** `HeldValuesTest.aReplayThatWaitsInAnOutageHoldsNothingThatItOnlyReads`.
