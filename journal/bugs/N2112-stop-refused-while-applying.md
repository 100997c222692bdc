# N2112: `repair stop` says that an overtaker is done, while it is shown as `applying`

**Found** by an outside check of the fixes to repairs, by a model. It showed at least twice, and the control passed.

**Cause,** by reading. Since the fix of N1118, a done overtaker whose partition went down is shown as `applying`.

**Fix.** A stop withholds it, and takes it back. A reinstatement has let its agents in by then, so its stop is still refused, and says why.

**Test.** `OvertakingVoteTest.itCanBeStoppedMeanwhile`.
