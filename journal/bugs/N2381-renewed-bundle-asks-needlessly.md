# N2381: A renewed bundle leads to a needless question

**Found** by a model that reviewed replaced tests. After a revocation and its reinstatement, a write from between the two awaits a decision.

**Cause.** A stale bundle is cited again as repaired, so as to keep its sound reads. That also cites the right value of the wrong read, which its reader never saw.

**What failed.** Dropping the stale bundle asked nothing needlessly, but lost its sound reads.

**Not built.** A new bundle of only the sound reads would do for recent ones. Older ones cannot be cited anew, since history is kept for only 25 hours behind an action. It would also need all their sources.

**Test.** `ClientTest.aSessionCitesEachOfManyValuesThatItHasReadOfOneRow`. Its last assertion is expected to fail.
