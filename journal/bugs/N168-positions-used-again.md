# A resumed caller whose positions were ahead of its clock used some again

**Found by** the project's own test of [going back in time](../going-back-in-time.md), in 8 of 150 seeds. It resumed a partition in no time at all.

**How it showed.** A call whose caller was lost stood, or the new call at the same position was taken for it.

**Cause.** A new leader's positions began at the stored ceiling, unless its clock was later. A lost leader had begun at the same one. A resume or a
restore takes longer than the ceiling's 250 ms, so this needs positions that a fast clock has put ahead.

**Fix.** A partition goes past its lost positions as soon as the coordinator or a peer shows it a stamp of them. For what it records before that, a leader whose
ceiling is over a second ahead first skips up to a million positions, by the time of day (`Clock.skipLost`). That makes a collision unlikely, and not impossible.

**What failed.** Skipping half of the time since the ceiling was set excluded collisions, but [a slow clock made it skip minutes](N326-a-slow-clock-puts-positions-ahead.md).

A review found that going past the lost positions only when they were over a second ahead left the case of a survivor whose clock is behind by about
its outage. A wait in the seeded test had hidden that. The test now has that skew in place of the wait, and 20 of its 150 seeds failed before the fix.

**Not chosen.** Comparing the calls themselves would have left an effect's key, which comes from the position, to be used twice.

**Wrong guess.** That the follow-up repair was only waiting beside the test's plan.

**Test.** `PartitionGoesBackTest.aCallerWhosePositionsAreAheadOfItsClockUsesNoneAgain`.
