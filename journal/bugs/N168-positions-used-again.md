# A resumed caller whose positions are ahead of its clock uses some again

**Open.**

**Found by** the project's own test of [going back in time](../going-back-in-time.md), in 8 of 150 seeds. It resumed a partition in no time at all.

**How it shows.** A call whose caller was lost stands, or the new call at the same position is taken for it.

**Cause.** A new leader's positions begin at the stored ceiling, unless its clock is later. A lost leader began at the same one. The callee knows a caller by
its position alone. A resume or a restore takes longer than the ceiling's 250 ms, so this needs positions that a fast clock has put ahead.

**Wrong guess.** That the follow-up repair was only waiting beside the test's plan.

**Tried.** Nothing yet. The seeded test now lets a second pass, and a directed one holds the bug. Moving each new leader's first position by the time of day would make it unlikely.

**Test.** `PartitionGoesBackTest.aCallerWhosePositionsAreAheadOfItsClockUsesNoneAgain`, expected to fail.
