# One operator could take back what two had applied

**Found** by a reading of the manual and the journal, by a model. A stop put the wrong values back.

**Cause.** A stop both withholds and takes back, and the first must be quick.

**Fix.** One operator withholds, and a second stop takes back. For limits, see [the defaults](K211-no-default-limits.md).

**Test.** `WhatApproversSawTest.whatTwoHaveAppliedTakesTwoToStop`.
