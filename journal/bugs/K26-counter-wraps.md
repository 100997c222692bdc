# A counter wrapped in a repair

**Found.** An outside check of suspected faults, by a model. Ten adds of about 10^18 were each rejected in the replay, and kept under their
questions. Their sum wrapped below zero.

**Cause.** Kept results were applied with no look at the counter's range.

**Fix.** A kept add that is large enough to be checked live is checked again, by a guard among the question's reads, and left out if it does
not fit.

**Test.** `CounterRangeTest.addsThatAwaitADecisionDoNotWrapTheCounter`.
