# N1113: An undo on a plan is dropped

Found on real nodes in an outside check of repairs, by a model.

**Cause.** An answer that missed a drafted call was not listed.

**Fix.** It now raises `missed-order`. The order itself is not kept.

**Test.** There is no test of its own.

The simulator had met it as seed 150007498 (K110).
