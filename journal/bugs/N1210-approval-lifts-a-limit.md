# An older or repeated approval lifted a limit

**Found** by an outside check of orders and outside effects, by a model. EUR 79,200 left past a limit of 200.

**Cause.** Each approval replaced the limits.

**Fix.** One that is left out, or was not seen, stays.

**Test.** `WhatApproversSawTest.aRepeatedApprovalKeepsItsLimits` and `anOlderApprovalRaisesNoLimit`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
