# N1105: A reinstated agent's new write is undone

Found on real nodes in an outside check of repairs, by a model.

**Cause.** A repair judged by older revocations than had let the write in.

**Fix.** `Rulings.snapshot` now follows the revocation log.

**Test.** `OvertakingTest.theRepairAheadLeavesTheNewWorkOfAnAgentThatWasReinstatedMeanwhile`. With the fix taken out, 3 of 24 seeds of `lab simulate --mistakes` fail.
