# An old answer seconded another step

**Found** by an outside check of orders and outside effects, by a model. A payment left that one of the two never saw.

**Cause.** An endorsement named effects, and not their questions.

**Fix.** It names both.

**Test.** `WhatApproversSawTest.aWordAboutOneStepSecondsNoOther`.

**Checked.** The test fails without the fix, and the first case is right on real nodes.
