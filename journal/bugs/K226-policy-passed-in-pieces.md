# One operator passed `secondApproval` in pieces

**Found** by a reading of the manual and the journal, by a model. Five small amendments moved four times the limit.

**Cause.** Each repair was judged alone.

**Fix.** `LoneSpending` adds up each person's grants over a day. Counts of actions are still judged alone, since those can be taken back.

**Test.** `WhatApproversSawTest.oneOperatorCannotPassThePolicyInPieces`.
