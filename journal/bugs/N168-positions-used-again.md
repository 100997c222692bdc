# A resumed caller whose positions were ahead of its clock used some again

**Found by** the project's own test of [going back in time](../going-back-in-time.md), in 8 of 150 seeds. It resumed a partition in no time at all.

**How it showed.** A call whose caller was lost stood, or the new call at the same position was taken for it.

**Cause.** A new leader's positions began at the stored ceiling, unless its clock was later. A lost leader had begun at the same one. A resume or a
restore takes longer than the ceiling's 250 ms, so this needs positions that a fast clock has put ahead.

**Fix.** A ceiling that is ahead is stored with its time, and a new leader skips half of the time since (`Clock.skipLost`). That is more positions than
any leader can have used, and the wall clock still catches up. If the fast clock wrote the ceiling itself, there is no such time. The leader then skips up
to 5 s, by the time of day, which makes a collision unlikely and not impossible. A partition that hears of a lost position that is ahead goes past it.

**Not chosen.** Comparing the calls themselves would have left an effect's key, which comes from the position, to be used twice.

**Wrong guess.** That the follow-up repair was only waiting beside the test's plan.

**Test.** `PartitionGoesBackTest.aCallerWhosePositionsAreAheadOfItsClockUsesNoneAgain`.
